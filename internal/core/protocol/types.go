// Package protocol numbers the message types of wire format 1. Each message is
// defined, with its binary layout, in the package that gives it meaning.
package protocol

import "github.com/wayward-custody/sharevault/internal/core/codec"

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
	TypeForceRecovery Type = 156

	TypeAnnounceCounter Type = 157
	TypeQueryRollbacks  Type = 158

	TypeInventory  Type = 32
	TypeBind       Type = 33
	TypeRebuild    Type = 34
	TypeContribute Type = 35
	TypeConfirm    Type = 36
	TypeRelease    Type = 37
	TypeReturn     Type = 38
	TypeSurvey     Type = 39

	TypeClaim         Type = 110
	TypeListBindings  Type = 111
	TypeConfirmCopies Type = 113
	TypeDescribeItems Type = 114

	TypeStatus      Type = 48
	TypeRevocations Type = 49

	TypeRevocationOrders Type = 112

	TypePollTasks      Type = 120
	TypeTaskResult     Type = 121
	TypeFalseEvidence  Type = 122
	TypeConfirmRecords Type = 123

	TypeReadTerms Type = 130

	TypeCheckItem      Type = 138
	TypeQueryVotes     Type = 139
	TypeCompareDigests Type = 140
	TypeFindSuccessors Type = 141
	TypeEndHoldOff     Type = 147

	TypeCompareHandoffs Type = 142
	TypeQueryCommits    Type = 143

	TypeReplicateCheckpoint Type = 52
	TypeWitnessSends        Type = 53
	TypeAnnounceLife        Type = 170
	TypeAnnounceEpoch       Type = 171

	// Type 58 is retired.
	TypeRebuildEndHandoff Type = 55
	TypeRebuildList       Type = 56
	TypeRebuildDescribe   Type = 57
	TypeRebuildOpen       Type = 59
	TypeRebuildAuthorize  Type = 60
	TypeRebuildSum        Type = 61
	TypeRebuildContribute Type = 62
	TypeRebuildClose      Type = 63
	// TypeRebuildLosses is a periodic poll, so message logs only count it.
	TypeRebuildLosses Type = 190

	TypeBootstrap   Type = 96
	TypeExchangeMap Type = 80
	// Type 81 is retired.
	TypeScanMoves         Type = 82
	TypeMeasureRoundTrips Type = 83

	TypeScanPaths  Type = 64
	TypeProbePaths Type = 65

	TypeRefreshLocate Type = 72
	TypeRefreshDeal   Type = 73
	TypeRefreshList   Type = 74

	TypeWorkerHeartbeat Type = 105
	TypeDrainNotice     Type = 106
	TypeRefreshMargins  Type = 107
	TypeRefreshFetch    Type = 108

	TypeRefreshStripeTerms Type = 180

	TypeRetirementReport  Type = 200
	TypeRetirementTake    Type = 201
	TypeRetirementConfirm Type = 202
	TypeRetirementHolders Type = 203

	TypeSuspension Type = 210
	// TypeConfirmTerm accompanies each read under the survival goal "region".
	TypeConfirmTerm Type = 211

	TypeAbsences Type = 220

	TypeCompareCommitDigests Type = 221
	TypeCompareCommits       Type = 222

	TypeSignedSet Type = 230
)

// IsRepair reports whether messages of type t belong to local repair.
func (t Type) IsRepair() bool {
	return t >= TypeInventory && t <= TypeRelease || t == TypeSurvey || t == TypeCompareDigests || t == TypeFindSuccessors ||
		t == TypeClaim || t == TypeListBindings || t == TypeConfirmCopies || t == TypeEndHoldOff
}

// IsOperatorRebuild reports whether messages of type t belong to a rebuild
// across sites, by an operator or a worker. [TypeRebuild] belongs to local repair.
func (t Type) IsOperatorRebuild() bool { return t >= TypeRebuildEndHandoff && t <= TypeRebuildClose }

// Request is a message that starts an exchange.
type Request interface {
	codec.Message
	GetType() Type
}

// Empty is the reply to a request that returns no data.
type Empty struct{}

// Code implements [codec.Message].
func (*Empty) Code(*codec.Codec) {}
