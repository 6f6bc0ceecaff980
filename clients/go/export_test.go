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

// WriteCount is how many writes the current session has numbered.
func (c *Client) WriteCount() uint64 { return c.sessions.current.count }

func (c *Client) SetWriteCount(count uint64) { c.sessions.current.count = count }
