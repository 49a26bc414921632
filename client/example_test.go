package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"github.com/wayward-custody/sharevault/client"
)

// The examples need a cluster, such as that of `sharevault dev up`.
func openClient() *client.Client {
	vault, err := client.Open(".sharevault/client.toml")
	if err != nil {
		log.Fatal(err)
	}
	return vault
}

func Example() {
	ctx, vault := context.Background(), openClient()
	defer vault.Close()

	if _, err := vault.Put(ctx, "accounts/42", []byte("correct horse")); err != nil {
		fmt.Println("put:", err)
		return
	}
	secret, err := vault.Get(ctx, "accounts/42")
	if err != nil {
		fmt.Println("get:", err)
		return
	}
	defer clear(secret.Value)
	fmt.Printf("version %d has %d bytes\n", secret.Version, len(secret.Value))
}

// A read-modify-write starts again after a conflict.
func ExampleRequireRevision() {
	ctx, vault := context.Background(), openClient()
	defer vault.Close()

	for {
		secret, err := vault.Get(ctx, "accounts/42")
		if err == nil {
			value := strconv.AppendUint([]byte("successor of version "), secret.Version, 10)
			_, err = vault.PutIf(ctx, "accounts/42", value, client.RequireRevision(secret.Revision))
		}
		if !errors.Is(err, client.ErrConflict) {
			fmt.Println("result:", err)
			return
		}
	}
}

// Repeating an indeterminate write could apply it twice. Settling it cannot.
func ExampleClient_SettleWrite() {
	ctx, vault := context.Background(), openClient()
	defer vault.Close()

	metadata, err := vault.Put(ctx, "accounts/42", []byte("battery staple"))
	if errors.Is(err, client.ErrIndeterminate) {
		metadata, err = vault.SettleWrite(ctx, err)
	}
	switch {
	case err == nil:
		fmt.Println("stored version", metadata.Version)
	case errors.Is(err, client.ErrIndeterminate):
		fmt.Println("the write may still take effect")
	default:
		fmt.Println("the write has no effect:", err)
	}
}
