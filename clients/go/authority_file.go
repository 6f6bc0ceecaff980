package gridlog

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// An authorityFile is the text of a ca.pem, which is read as the nodes read it.
// clients/cases/revocations.json has the examples for every language.
type authorityFile string

const (
	beginMarker = "-----BEGIN CERTIFICATE-----"
	endMarker   = "-----END CERTIFICATE-----"
)

var (
	// How the lines begin with which openssl describes a certificate. Indented ones may follow.
	description = regexp.MustCompile(`^(Certificate:|Bag Attributes|subject=|issuer=)`)
	quotedName  = regexp.MustCompile(`^["'“”]([^"'“”]+)["'“”]$`)
	plainName   = regexp.MustCompile(`^[A-Za-z0-9_.-]*[A-Za-z0-9_-]$`)
	joinedLabel = regexp.MustCompile(`(?i).(revoked|granted)\s*:\s*\S`)
	base64Line  = regexp.MustCompile(`^[A-Za-z0-9+/= \t]*$`)
)

func readAuthorityFile(path string) (authorityFile, error) {
	text, err := readText(path)
	return authorityFile(text), err
}

// readText takes UTF-8, or UTF-16 with a byte-order mark. Lines end with LF, CRLF or CR.
func readText(path string) (string, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), err
}

// roots fails if a line is refused, or if a certificate is missing, damaged or cut short.
func (f authorityFile) roots() (*x509.CertPool, error) {
	if err := f.checkLines(); err != nil {
		return nil, err
	}
	blocks, err := pemBlocks(string(f))
	if len(blocks) == 0 {
		return nil, cmp.Or(err, errors.New("it holds no certificate"))
	}
	pool := x509.NewCertPool()
	for _, block := range blocks {
		root, err := trustAnchor(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("cannot use the certificate at line %d: %w", block.line, err)
		}
		pool.AddCert(root)
	}
	return pool, nil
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
		if whole := quotedName.FindStringSubmatch(strings.TrimSpace(rest)); whole != nil {
			names = append(names, whole[1])
		}
		for _, name := range listedNames(rest) {
			names = append(names, strings.Trim(name, `"'“”`))
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func listedNames(rest string) (names []string) {
	if comment := strings.IndexAny(rest, "#;"); comment >= 0 {
		rest = rest[:comment]
	}
	for name := range strings.SplitSeq(rest, ",") {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// checkLines fails for the first line that may not do what it was typed for.
func (f authorityFile) checkLines() error {
	isInside, isDescribed := false, false
	for index, line := range strings.Split(string(f), "\n") {
		trimmed := strings.TrimSpace(line)
		isIndented := trimmed == "" || line[0] == ' ' || line[0] == '\t'
		isDescribed = description.MatchString(line) || isDescribed && isIndented
		if strings.HasPrefix(line, trimmed) && (trimmed == beginMarker || trimmed == endMarker) {
			isInside = trimmed == beginMarker
		} else if fault := faultOfLine(trimmed, isInside, isDescribed); fault != "" {
			return fmt.Errorf("line %d %s", index+1, fault)
		}
	}
	return nil
}

func faultOfLine(line string, isInside, isDescribed bool) string {
	bare, isComment := strings.TrimLeft(line, "# \t"), strings.HasPrefix(line, "#")
	label, rest, hasLabel := strings.Cut(line, ":")
	is := func(wanted string) bool { return hasLabel && strings.EqualFold(strings.TrimSpace(label), wanted) }
	hasMarker := strings.Contains(line, "-----BEGIN") || strings.Contains(line, "-----END")
	switch {
	case hasMarker && !(isComment && (bare == beginMarker || bare == endMarker)):
		return "has a PEM marker that is not a certificate's, or is not alone on its line"
	case joinedLabel.MatchString(bare):
		return "has `revoked:` or `granted:` after other text; begin a new line there"
	case isInside && !base64Line.MatchString(line):
		return "is inside a certificate; move it below the END line"
	case is("revoked") && !isListOfNames(rest):
		return "is not a list of names; write `revoked: NAME, NAME`, with an unusual name in quotes"
	case isInside || is("revoked") || is("granted") && rest != "" || line == "" || isComment || isDescribed:
		return ""
	}
	return "is not understood; write `revoked: NAME`, or begin a comment with #"
}

func isListOfNames(rest string) bool {
	isOdd := func(name string) bool {
		return !quotedName.MatchString(name) && (!plainName.MatchString(name) || strings.HasSuffix(name, ".pem"))
	}
	names := listedNames(rest)
	return len(names) > 0 && !slices.ContainsFunc(names, isOdd) || quotedName.MatchString(strings.TrimSpace(rest))
}
