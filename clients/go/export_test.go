package gridlog

var CredentialsOf = credentialsOf

func RevokedIn(path string) ([]string, error) {
	file, err := readAuthorityFile(path)
	return file.revoked(), err
}
