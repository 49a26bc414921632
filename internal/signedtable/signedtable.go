// Package signedtable is the format in which an operator signs the encoded token table.
package signedtable

import (
	"bytes"
	"compress/flate"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
)

const (
	tableFormatVersion = 1
	// compressedFormatVersion is that of a table that fits only after DEFLATE.
	compressedFormatVersion = 2
	// signatureLabel separates the table from every other use of an operator's key.
	signatureLabel = "sharevault token table v1\x00"
)

// signedTable is the stored value. Nodes may propose values and return
// handed-off items, so without the signature a lying node could add a token.
type signedTable struct {
	formatVersion                 uint8
	certificate, signature, table []byte
}

func (s *signedTable) Code(c *codec.Codec) {
	codec.Uint(c, &s.formatVersion)
	c.Require(s.formatVersion == tableFormatVersion || s.formatVersion == compressedFormatVersion)
	c.Bytes(&s.certificate)
	c.Bytes(&s.signature)
	c.Bytes(&s.table)
}

// getSignedMessage binds the table to its stored version, so that an old
// table cannot be stored again as a later one.
func (s *signedTable) getSignedMessage(version uint64) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(signatureLabel), version), s.table...)
}

func signTable(signer *identity.Snapshot, table []byte, version uint64) *signedTable {
	signed := &signedTable{formatVersion: tableFormatVersion, certificate: signer.Certificate.Raw, table: table}
	signed.signature = signer.SignMessage(signed.getSignedMessage(version))
	return signed
}

// Encode returns table with the signature of signer for version.
func Encode(signer *identity.Snapshot, table []byte, version uint64) []byte {
	return codec.Encode(signTable(signer, table, version))
}

// EncodeCompressed is [Encode] that makes room for the certificate of another signer in a full table.
func EncodeCompressed(signer *identity.Snapshot, table []byte, version uint64) []byte {
	signed := signTable(signer, table, version)
	var compressed bytes.Buffer
	// The level is valid, and a bytes.Buffer never fails.
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = writer.Write(signed.table)
	_ = writer.Close()
	signed.formatVersion, signed.table = compressedFormatVersion, compressed.Bytes()
	return codec.Encode(signed)
}

// Decode returns the table in value if an operator signed it for version. It inflates at most
// maxSize bytes. It accepts an expired signer, because tokens outlive certificates.
func Decode(authorities *x509.CertPool, value []byte, version uint64, maxSize int64) (table []byte, err error) {
	var signed signedTable
	if err := codec.Decode(value, &signed); err != nil {
		return nil, fmt.Errorf("expected format version %d or %d: %w", tableFormatVersion, compressedFormatVersion, err)
	}
	if signed.formatVersion == compressedFormatVersion {
		if signed.table, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(signed.table)), maxSize)); err != nil {
			return nil, err
		}
	}
	certificate, err := x509.ParseCertificate(signed.certificate)
	if err != nil {
		return nil, err
	}
	signer, err := identity.VerifyIssuer(authorities, certificate)
	if err != nil {
		return nil, err
	}
	if signer.Role != identity.RoleOperator {
		return nil, fmt.Errorf("signer is %v, expected an operator", signer)
	}
	if err := certificate.CheckSignature(x509.PureEd25519, signed.getSignedMessage(version), signed.signature); err != nil {
		return nil, err
	}
	return signed.table, nil
}
