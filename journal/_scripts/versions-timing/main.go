// Command versions-timing times the operations on retained versions through the library, HTTP and the CLI.
//
// Usage, with the variables of `sharevault dev env` and SHAREVAULT_DIR set:
//
//	go run ./journal/_scripts/versions-timing BINARY PATH_COUNT
package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getError[T any](_ T, err error) error { return err }

func printTime(name string, count int, operation func() error) {
	var times []time.Duration
	for range count {
		start := time.Now()
		checkError(operation())
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	fmt.Printf("%-48s %10.1f ms\n", name, times[count/2].Seconds()*1000)
}

func main() {
	ctx := context.Background()
	pathCount, err := strconv.Atoi(os.Args[2])
	checkError(err)
	vault, err := client.Open(os.Getenv("SHAREVAULT_DIR") + "/client.toml")
	checkError(err)
	defer vault.Close()
	vault.Connect(ctx)
	checkError(vault.UpdatePolicy(ctx, client.PolicyChange{MaxVersions: new(3)}))
	authority, err := os.ReadFile(os.Getenv("VAULT_CACERT"))
	checkError(err)
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authority)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}}}
	timeRequest := func(method, route, body string) {
		printTime("HTTP "+method+" "+route, 31, func() error {
			request, _ := http.NewRequest(method, os.Getenv("VAULT_ADDR")+"/v1/secret/"+route, strings.NewReader(body))
			request.Header.Set("X-Vault-Token", os.Getenv("VAULT_TOKEN"))
			response, err := web.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); response.StatusCode > 299 {
				return fmt.Errorf("%s", text)
			}
			return nil
		})
	}
	timeCommand := func(count int, arguments ...string) {
		name := strings.Join(arguments, " ")
		printTime("CLI "+name[:min(len(name), 44)], count, func() error {
			command := exec.Command(os.Args[1], arguments...)
			command.Stderr = os.Stderr
			return command.Run()
		})
	}
	labels := map[string]string{}
	for index := range 60 {
		labels[fmt.Sprint("key", index)] = strings.Repeat("v", 56)
	}
	largeLabels, err := client.NewCustomMetadata(labels)
	checkError(err)
	checkError(vault.UpdateSettings(ctx, "large", client.SettingsChange{MaxVersions: new(10), CustomMetadata: &largeLabels}))
	for _, path := range []string{"small", "large"} {
		value, latest := make([]byte, map[string]int{"small": 256, "large": client.MaxSecretSize}[path]), client.Metadata{}
		printTime("Put "+path, 31, func() error { latest, err = vault.Put(ctx, path, value); return err })
		older := latest.Version - 1
		printTime("Get "+path, 31, func() error { return getError(vault.Get(ctx, path)) })
		printTime("GetVersion "+path, 31, func() error { return getError(vault.GetVersion(ctx, path, older)) })
		printTime("GetHistory "+path, 31, func() error { return getError(vault.GetHistory(ctx, path)) })
		timeRequest("GET", "data/"+path, "")
		timeRequest("GET", fmt.Sprint("data/", path, "?version=", older), "")
		timeRequest("GET", "metadata/"+path, "")
		timeRequest("POST", "undelete/"+path, fmt.Sprintf(`{"versions":[%d]}`, older))
		timeRequest("POST", "metadata/"+path, `{"cas_required":false}`)
		timeRequest("PATCH", "metadata/"+path, `{"custom_metadata":{"k":"v"}}`)
		timeCommand(7, "get", path)
		timeCommand(7, "get", path, "--version", fmt.Sprint(older))
		timeCommand(7, "history", path)
		timeCommand(7, "settings", "show", path)
	}
	timeRequest("GET", "config", "")
	timeRequest("POST", "config", `{"max_versions":3}`)
	for _, count := range []int{10, pathCount} {
		prefix := fmt.Sprint("p", count, "-", time.Now().Unix()%1000)
		timeAll := func(name string, step int, operation func(path string) error) {
			printTime(fmt.Sprint(name, " of ", count/step), 1, func() error {
				var group errgroup.Group
				group.SetLimit(256)
				for index := 0; index < count; index += step {
					group.Go(func() error {
						for {
							if err := operation(fmt.Sprint(prefix, "/", index)); !client.IsTransient(err) {
								return err
							}
						}
					})
				}
				return group.Wait()
			})
		}
		timeAll("Put", 1, func(path string) error { return getError(vault.Put(ctx, path, []byte("good"))) })
		rollback := []string{"rollback", "--prefix", prefix, "--to-time", time.Now().Format(time.RFC3339Nano)}
		timeAll("Put", 1, func(path string) error { return getError(vault.Put(ctx, path, []byte("bad"))) })
		timeCommand(1, append(rollback, "--dry-run")...)
		timeCommand(1, rollback...)
		timeAll("Get", 1, func(path string) error {
			secret, err := vault.Get(ctx, path)
			if err == nil && !bytes.Equal(secret.Value, []byte("good")) {
				return fmt.Errorf("%s is not restored", path)
			}
			return err
		})
		timeAll("Delete", 10, func(path string) error { return vault.Delete(ctx, path) })
		timeCommand(3, "list", "--recursive", prefix)
		timeCommand(3, "list", "--deleted", prefix)
	}
}
