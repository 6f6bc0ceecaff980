package gridlog

var CredentialsOf = credentialsOf
