package gridlog

var CredentialsOf = credentialsOf

func RevokedIn(path string) ([]string, error) {
	file, err := readAuthorityFile(path)
	return file.revoked(), err
}

func CheckLinesIn(path string) error {
	authorities, err := readAuthorityFile(path)
	if err != nil {
		return err
	}
	return authorities.checkLines()
}
