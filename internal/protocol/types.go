// Package protocol numbers the message types of wire format 1. Each message is
// defined, with its binary layout, in the package that gives it meaning.
package protocol

import "sharevault/internal/codec"

// Type identifies a request on the wire. Its reply has no type of its own.
type Type uint8

// Message types. The numbers are part of the wire format.
const (
	TypeStore      Type = 1
	TypePrepare    Type = 2
	TypeAccept     Type = 3
	TypeCommit     Type = 4
	TypeWithdraw   Type = 5
	TypeRead       Type = 6
	TypeSubmit     Type = 7
	TypeMembership Type = 8

	TypeCompareRanges Type = 16
	TypeFetchRecords  Type = 17
	TypeRecoverGroup  Type = 18

	TypeInventory  Type = 32
	TypeBind       Type = 33
	TypeRebuild    Type = 34
	TypeContribute Type = 35
	TypeConfirm    Type = 36
	TypeRelease    Type = 37
	TypeReturn     Type = 38

	TypeStatus Type = 48
)

// IsRepair reports whether messages of type t belong to local repair.
func (t Type) IsRepair() bool { return t >= TypeInventory && t <= TypeRelease }

// Request is a message that starts an exchange.
type Request interface {
	codec.Message
	GetType() Type
}

// Empty is the reply to a request that returns no data.
type Empty struct{}

// Code implements [codec.Message].
func (*Empty) Code(*codec.Codec) {}
