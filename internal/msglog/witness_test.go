package msglog

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
)

func TestRemoteSendsNeedAWitness(t *testing.T) {
	witnessOptions, senderOptions := newOptions(t), newOptions(t)
	witness := openWriter(t, witnessOptions)
	var refusal error
	senderOptions.CallWitness = func(_ context.Context, receiver placement.NodeID, request *WitnessRequest) error {
		require.Equal(t, testNode.Node, receiver)
		var decoded WitnessRequest
		if err := errors.Join(refusal, codec.Decode(codec.Encode(request), &decoded)); err != nil {
			return err
		}
		return witness.AppendWitnessedSends(testNode, &decoded)
	}
	sender, send := openWriter(t, senderOptions), listSampleRecords()[7].Material
	send.IsSent = true
	require.NoError(t, sender.LogRemoteSends(t.Context(), []Material{send}))
	refusal = errors.New("no witness")
	require.ErrorIs(t, sender.LogRemoteSends(t.Context(), []Material{send}), refusal)
	refusal = nil
	share := send
	share.Purpose = PurposeRead
	require.ErrorIs(t, sender.LogRemoteSends(t.Context(), []Material{share}), codec.ErrMalformed)

	require.NoError(t, witness.Close())
	reader, err := OpenReader(listSegments(t, witnessOptions.Directory)[0])
	require.NoError(t, err)
	records := readRemainingRecords(t, reader)
	require.Equal(t, []Record{{Kind: KindWitnessedSend, Material: send, Sender: testNode}}, records[:len(records)-1])
}
