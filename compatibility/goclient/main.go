// Command goclient makes KV version 2 calls with Vault's official Go client, and
// prints a transcript that is the same for every compatible server. It is a
// module of its own, so that the product does not depend on that client.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/hashicorp/vault/api"
)

func printResult(name string, secret *api.KVSecret, err error) {
	if response, isResponse := errors.AsType[*api.ResponseError](err); isResponse {
		fmt.Printf("%s: status %d\n", name, response.StatusCode)
	} else if errors.Is(err, api.ErrSecretNotFound) {
		fmt.Printf("%s: not found\n", name)
	} else if err != nil {
		log.Fatalf("%s: %v", name, err)
	} else {
		metadata := secret.VersionMetadata
		fmt.Printf("%s: version %d, deleted %t, destroyed %t, data %v\n",
			name, metadata.Version, !metadata.DeletionTime.IsZero(), metadata.Destroyed, secret.Data)
	}
}

func main() {
	ctx := context.Background()
	client, err := api.NewClient(nil)
	if err != nil {
		log.Fatal(err)
	}
	health, err := client.Sys().HealthWithContext(ctx)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("health: initialized %t, sealed %t\n", health.Initialized, health.Sealed)
	kv := client.KVv2("secret")
	secret, err := kv.Get(ctx, "go/a")
	printResult("get absent", secret, err)
	secret, err = kv.Put(ctx, "go/a", map[string]any{"text": "<é>", "number": 12, "nested": map[string]any{"x": true}}, api.WithCheckAndSet(0))
	printResult("create", secret, err)
	secret, err = kv.Put(ctx, "go/a", map[string]any{"text": "other"}, api.WithCheckAndSet(0))
	printResult("create again", secret, err)
	secret, err = kv.Patch(ctx, "go/a", map[string]any{"number": nil, "nested": map[string]any{"y": 1}})
	printResult("patch", secret, err)
	secret, err = kv.Patch(ctx, "go/a", map[string]any{"added": "z"}, api.WithMergeMethod(api.KVMergeMethodReadWrite))
	printResult("patch by read and write", secret, err)
	secret, err = kv.GetVersion(ctx, "go/a", 3)
	printResult("get", secret, err)
	secret, err = kv.Patch(ctx, "go/absent", map[string]any{"x": 1})
	printResult("patch absent", secret, err)
	secret, err = kv.Put(ctx, "go/b/c d", map[string]any{"x": 1})
	printResult("put nested", secret, err)
	metadata, err := kv.GetMetadata(ctx, "go/a")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("metadata: current version %d, created %t\n", metadata.CurrentVersion, !metadata.Versions["3"].CreatedTime.IsZero())
	for _, directory := range []string{"go", "go/b/", "go/absent"} {
		listing, err := client.Logical().ListWithContext(ctx, "secret/metadata/"+directory)
		if listing != nil {
			fmt.Printf("list %s: %q\n", directory, listing.Data["keys"])
		} else {
			fmt.Printf("list %s: empty, error %v\n", directory, err)
		}
	}
	fmt.Printf("delete: error %v\n", kv.Delete(ctx, "go/a"))
	secret, err = kv.Get(ctx, "go/a")
	printResult("get deleted", secret, err)
	versions := []int{3}
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"undelete", func() error { return kv.Undelete(ctx, "go/a", versions) }},
		{"delete versions", func() error { return kv.DeleteVersions(ctx, "go/a", versions) }},
		{"destroy", func() error { return kv.Destroy(ctx, "go/a", versions) }},
		{"delete metadata", func() error { return kv.DeleteMetadata(ctx, "go/a") }},
		{"write as Terraform does", func() error {
			body := map[string]any{"data": map[string]any{"x": 1}, "cas": 0, "options": map[string]any{}}
			_, err := client.Logical().WriteWithContext(ctx, "secret/data/go/b/c d", body)
			return err
		}},
	} {
		fmt.Printf("%s: error %v\n", step.name, step.run())
		secret, err = kv.Get(ctx, "go/a")
		printResult("get", secret, err)
	}
	runVersionCalls(ctx, kv)
	client.SetToken("unknown")
	secret, err = kv.Get(ctx, "go/b/c d")
	printResult("get with an unknown token", secret, err)
}
