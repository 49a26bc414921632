package sharing

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/reedsolomon"
)

// vectorSize divides the length of every kernel operand. The reedsolomon library
// processes any remainder with a table indexed by the data, a cache side channel.
const vectorSize = 64

// kernel multiplies secret byte strings by public GF(2^8) coefficients in
// constant time.
type kernel interface {
	// addProduct adds coefficient times input to output.
	addProduct(coefficient byte, input, output []byte)
	// compileMatrix returns the function that multiplies by matrix.
	compileMatrix(matrix [][]byte) matrixProduct
}

// matrixProduct takes one input per matrix column followed by one output per
// matrix row, all of one length, and overwrites the outputs.
type matrixProduct func(operands [][]byte)

var activeKernel = selectKernel()

func selectKernel() kernel {
	if hasVectorInstructions() {
		return newVectorKernel()
	}
	return portableKernel{}
}

// vectorKernel uses the GFNI or byte shuffle instructions of the processor.
type vectorKernel struct {
	options  []reedsolomon.Option
	lowLevel reedsolomon.LowLevel
}

func newVectorKernel(options ...reedsolomon.Option) *vectorKernel {
	k := &vectorKernel{options: options}
	k.lowLevel.WithOptions(options...)
	return k
}

func (k *vectorKernel) addProduct(coefficient byte, input, output []byte) {
	k.lowLevel.GalMulSliceXor(coefficient, input, output)
}

func (k *vectorKernel) compileMatrix(matrix [][]byte) matrixProduct {
	options := append([]reedsolomon.Option{reedsolomon.WithCustomMatrix(matrix), reedsolomon.WithMaxGoroutines(1)}, k.options...)
	code, err := reedsolomon.New(len(matrix[0]), len(matrix), options...)
	if err != nil {
		panic(fmt.Sprintf("sharing: constant matrix is invalid: %v", err))
	}
	return func(operands [][]byte) {
		if err := code.Encode(operands); err != nil {
			panic(fmt.Sprintf("sharing: operands do not match the matrix: %v", err))
		}
	}
}

// portableKernel uses shifts and masks on 64-bit words. It replaces the table
// lookups of the reedsolomon library where vector instructions are unavailable.
type portableKernel struct{}

func (portableKernel) addProduct(coefficient byte, input, output []byte) {
	const lowBits = 0x0101010101010101
	for offset := 0; offset < len(input); offset += 8 {
		word, sum := binary.LittleEndian.Uint64(input[offset:]), binary.LittleEndian.Uint64(output[offset:])
		for rest := coefficient; rest != 0; rest >>= 1 {
			sum ^= word & -uint64(rest&1)
			carries := word >> 7 & lowBits
			word = (word^carries<<7)<<1 ^ carries*(fieldPolynomial&0xFF)
		}
		binary.LittleEndian.PutUint64(output[offset:], sum)
	}
}

func (k portableKernel) compileMatrix(matrix [][]byte) matrixProduct {
	return func(operands [][]byte) {
		for index, row := range matrix {
			output := operands[len(row)+index]
			clear(output)
			for column, coefficient := range row {
				k.addProduct(coefficient, operands[column], output)
			}
		}
	}
}

// splitHalves returns the low and the high bytes of the GF(2^16) elements of item.
func splitHalves(item []byte) [2][]byte { return [2][]byte{item[:len(item)/2], item[len(item)/2:]} }

// addItemProduct adds coefficient times item to output, over GF(2^16).
func addItemProduct(coefficient element, item, output []byte) {
	paddedSize := getPaddedSize(len(item) / 2)
	scratch := acquireScratch(4 * paddedSize)
	defer scratch.release()
	inputs, outputs := splitHalves(item), splitHalves(output)
	inputs[0], inputs[1] = scratch.takePadded(inputs[0]), scratch.takePadded(inputs[1])
	for outputHalf, row := range coefficient.getMatrix() {
		product := scratch.take(paddedSize)
		for inputHalf, factor := range row {
			activeKernel.addProduct(factor, inputs[inputHalf], product)
		}
		subtle.XORBytes(outputs[outputHalf], outputs[outputHalf], product[:len(item)/2])
	}
}
