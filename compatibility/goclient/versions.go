package main

import (
	"context"
	"fmt"
	"log"

	"github.com/hashicorp/vault/api"
)

const versionsPath = "go-versions/a"

func printHistory(ctx context.Context, kv *api.KVv2) {
	metadata, err := kv.GetMetadata(ctx, versionsPath)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("metadata: versions %d to %d, at most %d, cas required %t, custom %v\n", metadata.OldestVersion,
		metadata.CurrentVersion, metadata.MaxVersions, metadata.CASRequired, metadata.CustomMetadata)
	versions, err := kv.GetVersionsAsList(ctx, versionsPath)
	if err != nil {
		log.Fatal(err)
	}
	for _, version := range versions {
		fmt.Printf("version %d: deleted %t, destroyed %t\n",
			version.Version, !version.DeletionTime.IsZero(), version.Destroyed)
	}
}

// runVersionCalls makes the calls that concern versions and metadata.
func runVersionCalls(ctx context.Context, kv *api.KVv2) {
	settings := api.KVMetadataPutInput{MaxVersions: 3, CustomMetadata: map[string]any{"managed-by": "operator"}}
	fmt.Printf("put metadata: error %v\n", kv.PutMetadata(ctx, versionsPath, settings))
	for value := range 4 {
		secret, err := kv.Put(ctx, versionsPath, map[string]any{"value": value})
		printResult("put", secret, err)
	}
	secret, err := kv.GetVersion(ctx, versionsPath, 1)
	printResult("get an evicted version", secret, err)
	secret, err = kv.GetVersion(ctx, versionsPath, 2)
	printResult("get an older version", secret, err)
	fmt.Printf("custom metadata: %v\n", secret.CustomMetadata)
	secret, err = kv.Rollback(ctx, versionsPath, 2)
	printResult("roll back", secret, err)
	fmt.Printf("delete: error %v\n", kv.DeleteVersions(ctx, versionsPath, []int{3}))
	fmt.Printf("destroy: error %v\n", kv.Destroy(ctx, versionsPath, []int{4}))
	for _, version := range []int{3, 4} {
		_, err = kv.Rollback(ctx, versionsPath, version)
		fmt.Printf("roll back to version %d: error %v\n", version, err)
	}
	printHistory(ctx, kv)
	patch := api.KVMetadataPatchInput{CASRequired: new(true), CustomMetadata: map[string]any{"tier": "1"}}
	fmt.Printf("patch metadata: error %v\n", kv.PatchMetadata(ctx, versionsPath, patch))
	secret, err = kv.Put(ctx, versionsPath, map[string]any{"value": 5})
	printResult("put without cas", secret, err)
	secret, err = kv.Patch(ctx, versionsPath, map[string]any{"value": 5})
	printResult("patch without cas", secret, err)
	secret, err = kv.Patch(ctx, versionsPath, map[string]any{"value": 5}, api.WithCheckAndSet(5))
	printResult("patch with cas", secret, err)
	printHistory(ctx, kv)
}
