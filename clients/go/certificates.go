package gridlog

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var beginLine = regexp.MustCompile(`^-----BEGIN ([^-]+)-----\s*$`)

// A numberedBlock is a PEM block, with the number of its first line.
type numberedBlock struct {
	pem.Block
	line int
}

// pemBlocks reads PEM as the nodes do, which pass over white space and missing padding. encoding/pem is
// stricter, and skips a block that it cannot read. clients/cases/certificates.toml has the examples.
func pemBlocks(text string) (blocks []numberedBlock, err error) {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		label := beginLine.FindStringSubmatch(line)
		if label == nil {
			continue
		}
		rest := lines[index+1:]
		length := slices.IndexFunc(rest, func(it string) bool { return strings.HasPrefix(it, "-----") })
		if length < 0 || strings.TrimSpace(rest[length]) != "-----END "+label[1]+"-----" {
			return nil, fmt.Errorf("the block at line %d is damaged: it has no END line", index+1)
		}
		encoded := strings.Join(strings.Fields(strings.Join(rest[:length], "")), "")
		der, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
		if err != nil {
			return nil, fmt.Errorf("the block at line %d is damaged or encrypted: %w", index+1, err)
		}
		blocks = append(blocks, numberedBlock{pem.Block{Type: label[1], Bytes: der}, index + 1})
	}
	return blocks, nil
}

// loadIdentity reads a NAME.pem, which may be saved in any way that a ca.pem may.
func loadIdentity(path string) (*tls.Certificate, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	blocks, err := pemBlocks(text)
	if err != nil {
		return nil, fmt.Errorf("gridlog: %s: %w", path, err)
	}
	var plain []byte
	for _, it := range blocks {
		plain = append(plain, pem.EncodeToMemory(&it.Block)...)
	}
	if !slices.ContainsFunc(blocks, func(it numberedBlock) bool { return strings.HasSuffix(it.Type, "PRIVATE KEY") }) {
		return nil, fmt.Errorf("gridlog: %s: it holds no private key", path)
	}
	identity, err := tls.X509KeyPair(plain, plain)
	if err != nil {
		return nil, fmt.Errorf("gridlog: %s: %w", path, err)
	}
	return &identity, nil
}

// The extensions that count in an authority: the two key identifiers, the key's usage, and the basic and
// name constraints.
var keptExtensions = []asn1.ObjectIdentifier{{2, 5, 29, 14}, {2, 5, 29, 35}, {2, 5, 29, 15}, {2, 5, 29, 19}, {2, 5, 29, 30}}

// trustAnchor parses an authority as the nodes see it, by its name, key and constraints. crypto/x509 would
// also judge its serial number and its other extensions, so it is given a copy without those. Nobody checks
// the signature on an authority that is trusted.
func trustAnchor(der []byte) (*x509.Certificate, error) {
	var parts, fields []asn1.RawValue
	if _, err := asn1.Unmarshal(der, &parts); err != nil || len(parts) == 0 {
		return nil, errors.New("it is damaged")
	}
	_, err := asn1.Unmarshal(parts[0].FullBytes, &fields)
	for index := 0; index < len(fields) && err == nil; index++ {
		switch field := &fields[index]; {
		case field.Class == asn1.ClassUniversal && field.Tag == asn1.TagInteger:
			field.FullBytes, field.Bytes = nil, []byte{1}
		case field.Class == asn1.ClassContextSpecific && field.Tag == 3:
			field.FullBytes = nil
			field.Bytes, err = withKeptExtensions(field.Bytes)
		}
	}
	if err != nil {
		return nil, errors.New("it is damaged")
	}
	// Raw values can always be encoded.
	parts[0].FullBytes, _ = asn1.Marshal(fields)
	bare, _ := asn1.Marshal(parts)
	anchor, err := x509.ParseCertificate(bare)
	if err == nil {
		anchor.Raw = der
	}
	return anchor, err
}

func withKeptExtensions(encoded []byte) ([]byte, error) {
	var all, kept []pkix.Extension
	if _, err := asn1.Unmarshal(encoded, &all); err != nil {
		return nil, err
	}
	for _, it := range all {
		if slices.ContainsFunc(keptExtensions, it.Id.Equal) {
			kept = append(kept, pkix.Extension{Id: it.Id, Value: it.Value})
		}
	}
	return asn1.Marshal(kept)
}
