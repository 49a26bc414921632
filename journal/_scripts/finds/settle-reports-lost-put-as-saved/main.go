// Command main puts 120 paths at 30 a second. After a line of input, it settles each indeterminate put, and prints
// the path and "saved" or "unsaved".
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

func main() {
	vault, err := client.Open(os.Getenv("SHAREVAULT_DIR") + "/client.toml")
	if err != nil {
		panic(err)
	}
	ctx := context.Background()
	if _, err := vault.Put(ctx, "warm-up", []byte("value")); err != nil {
		panic(err)
	}
	input := bufio.NewScanner(os.Stdin)
	fmt.Fprintln(os.Stderr, "ready")
	input.Scan()
	var group sync.WaitGroup
	putErrors := make([]error, 120)
	getPath := func(index int) string { return fmt.Sprintf("accounts/%03d", index+1) }
	for index := range putErrors {
		group.Go(func() { _, putErrors[index] = vault.Put(ctx, getPath(index), []byte("interrupted")) })
		time.Sleep(time.Second / 30)
	}
	group.Wait()
	fmt.Fprintln(os.Stderr, "returned")
	input.Scan()
	for index, putError := range putErrors {
		if errors.Is(putError, client.ErrIndeterminate) {
			group.Go(func() {
				_, err := vault.SettleWrite(ctx, putError)
				fmt.Println(getPath(index), map[bool]string{true: "saved", false: "unsaved"}[err == nil])
			})
		}
	}
	group.Wait()
}
