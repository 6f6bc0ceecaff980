package gridlog

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// An authorityFile is the text of a ca.pem, which is read as the nodes read it.
// clients/cases/revocations.json has the examples for every language.
type authorityFile string

// readAuthorityFile takes UTF-8, or UTF-16 with a byte-order mark. Lines end with LF, CRLF or CR.
func readAuthorityFile(path string) (authorityFile, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return authorityFile(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))), err
}

// roots fails if there is no certificate, or if one is damaged or cut short.
func (f authorityFile) roots() (*x509.CertPool, error) {
	const begin = "\n-----BEGIN CERTIFICATE-----"
	pool, blocks := x509.NewCertPool(), strings.Split("\n"+string(f), begin)[1:]
	isDamaged := func(block string) bool { return !addRoot(pool, begin+block) }
	if len(blocks) == 0 || slices.ContainsFunc(blocks, isDamaged) {
		return nil, errors.New("it holds no certificate, or a damaged one")
	}
	return pool, nil
}

// addRoot passes over the extensions that it does not know, as nodes and the other clients do in an authority that they trust.
func addRoot(pool *x509.CertPool, text string) bool {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return false
	}
	root, err := x509.ParseCertificate(block.Bytes)
	if err == nil {
		root.UnhandledCriticalExtensions = nil
		pool.AddCert(root)
	}
	return err == nil
}

// revoked allows a typed line capitals, quotes, a comment or several names. Each name counts as well
// as the whole, since a line that revoked nothing would leave a stolen key working.
func (f authorityFile) revoked() (names []string) {
	for line := range strings.Lines(string(f)) {
		label, rest, _ := strings.Cut(line, ":")
		if !strings.EqualFold(strings.TrimSpace(label), "revoked") {
			continue
		}
		names = append(names, strings.TrimSpace(rest))
		if comment := strings.IndexAny(rest, "#;"); comment >= 0 {
			rest = rest[:comment]
		}
		for name := range strings.SplitSeq(rest, ",") {
			names = append(names, strings.Trim(strings.TrimSpace(name), `"'“”`))
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
