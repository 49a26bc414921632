// Command login-load logs in COUNT times, renews each token, revokes 1% of them, and checks each at each gateway.
//
// Usage: login-load CA_FILE ROLE_ID_FILE SECRET_ID_FILE COUNT GATEWAY_URL...
package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const workerCount = 2000

var (
	client       http.Client
	refusalCount atomic.Int64
)

func readText(file string) string {
	content, err := os.ReadFile(file)
	if err != nil {
		log.Fatal(err)
	}
	return strings.TrimSpace(string(content))
}

// sendRequest repeats a request after 503.
func sendRequest(url, token, body string, expectedStatus int) (content []byte) {
	for {
		request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
		request.Header.Set("X-Vault-Token", token)
		response, err := client.Do(request)
		if err != nil {
			log.Fatal(err)
		}
		content, _ = io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode == expectedStatus {
			return content
		} else if response.StatusCode != http.StatusServiceUnavailable {
			log.Fatalf("%s answered %d, expected %d: %s", url, response.StatusCode, expectedStatus, content)
		}
		refusalCount.Add(1)
		time.Sleep(time.Second)
	}
}

func runPhase(name string, count int, task func(index int)) {
	startedAt := time.Now()
	var next atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				task(index)
			}
		})
	}
	workers.Wait()
	log.Printf("%s: %d in %.1f s, %d answers 503", name, count, time.Since(startedAt).Seconds(), refusalCount.Swap(0))
}

func main() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(readText(os.Args[1])))
	client.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	body := fmt.Sprintf(`{"role_id":%q,"secret_id":%q}`, readText(os.Args[2]), readText(os.Args[3]))
	count, _ := strconv.Atoi(os.Args[4])
	gateways, tokens := os.Args[5:], make([]string, count)
	getURL := func(index int, call string) string { return gateways[index%len(gateways)] + "/v1/auth/" + call }
	runPhase("logins", count, func(index int) {
		var response struct {
			Auth struct {
				Token string `json:"client_token"`
			}
		}
		_ = json.Unmarshal(sendRequest(getURL(index, "approle/login"), "", body, 200), &response)
		tokens[index] = response.Auth.Token
	})
	runPhase("renewals at another gateway", count, func(index int) {
		sendRequest(getURL(index+1, "token/renew-self"), tokens[index], `{"increment":"10h"}`, 200)
	})
	runPhase("revocations", count/100, func(index int) {
		sendRequest(getURL(index, "token/revoke-self"), tokens[index], "", 204)
	})
	time.Sleep(5 * time.Second)
	runPhase("lookups at each gateway", count*len(gateways), func(index int) {
		if tokenIndex := index / len(gateways); tokenIndex < count/100 {
			sendRequest(getURL(index, "token/lookup-self"), tokens[tokenIndex], "", 403)
			return
		}
		var response struct{ Data struct{ TTL int } }
		content := sendRequest(getURL(index, "token/lookup-self"), tokens[index/len(gateways)], "", 200)
		_ = json.Unmarshal(content, &response)
		if response.Data.TTL < 9*3600 {
			log.Fatalf("ttl is %d, expected the renewed one", response.Data.TTL)
		}
	})
}
