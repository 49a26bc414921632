// Command load drives one gateway, and checks that refused writes have no effect and acknowledged ones are readable.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func main() {
	directory, address := flag.String("dir", "", "cluster directory"), flag.String("address", "", "gateway host:port")
	rate, workerCount := flag.Int("rate", 0, "open-loop requests a second"), flag.Int("workers", 0, "closed-loop workers")
	duration, timeout := flag.Duration("duration", 10*time.Second, "0: one request a worker"), flag.Duration("timeout", 30*time.Second, "")
	writeFraction, hotCount := flag.Float64("writes", 0.5, ""), flag.Int("hot", 0, "number of hot paths")
	isHTTP2, isFresh := flag.Bool("h2", false, ""), flag.Bool("fresh", false, "a connection for each request")
	tailDuration := flag.Duration("tail", 0, "time of 50 requests a second after the load, beside health checks on new connections")
	method := flag.String("method", "POST", "")
	flag.Parse()
	authority, _ := os.ReadFile(*directory + "/ca.pem")
	token, _ := os.ReadFile(*directory + "/token")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	newClient := func(useHTTP2, fresh bool) *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: useHTTP2, MaxIdleConnsPerHost: 9999, DisableKeepAlives: fresh}}
	}
	send := func(client *http.Client, limit time.Duration, method, path, body string) (int, string) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, method, "https://"+*address+"/v1/secret/data/"+path, strings.NewReader(body))
		request.Header.Set("X-Vault-Token", strings.TrimSpace(string(token)))
		if method == "PATCH" {
			request.Header.Set("Content-Type", "application/merge-patch+json")
		}
		response, err := client.Do(request)
		if err != nil {
			return 0, err.Error()[max(0, len(err.Error())-24):]
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(text)
	}
	client, checker, prefix := newClient(*isHTTP2, *isFresh), newClient(true, false), fmt.Sprint("r", rand.Int31())
	send(checker, time.Minute, "POST", prefix+"/read", `{"data":{"v":"0"}}`)
	for index := range *hotCount {
		send(checker, time.Minute, "POST", fmt.Sprint(prefix, "/hot", index), `{"data":{"v":"0"}}`)
	}
	if *isHTTP2 {
		send(client, time.Minute, "GET", prefix+"/read", "")
	}
	var mutex sync.Mutex
	var sequence atomic.Int64
	latencies, statuses, digits := map[string][]time.Duration{}, map[string]int{}, regexp.MustCompile("[0-9]+")
	loadEnd := time.Now().Add(*duration)
	runRequest := func() {
		verb, path, body, startedAt := "GET", prefix+"/read", "", time.Now()
		if rand.Float64() < *writeFraction {
			number := sequence.Add(1)
			verb, path, body = *method, fmt.Sprint(prefix, "/w", number), fmt.Sprintf(`{"data":{"v":"%d"}}`, number)
			if *hotCount > 0 {
				path = fmt.Sprint(prefix, "/hot", rand.Intn(*hotCount))
			}
		}
		status, text := send(client, *timeout, verb, path, body)
		key := fmt.Sprint(verb, " ", status)
		if offset := startedAt.Sub(loadEnd); *tailDuration > 0 && offset > 3*time.Second {
			key = "tail " + key
		}
		if status != 200 {
			key += " " + digits.ReplaceAllString(strings.TrimSpace(text[:min(len(text), 110)]), "N")
		}
		mutex.Lock()
		defer mutex.Unlock()
		latencies[key] = append(latencies[key], time.Since(startedAt).Round(time.Millisecond))
		if verb != "GET" && *hotCount == 0 {
			statuses[path] = status
		}
	}
	var group sync.WaitGroup
	startedAt := time.Now()
	if *tailDuration > 0 {
		group.Go(func() {
			var checks sync.WaitGroup
			results := []byte(strings.Repeat(" ", int((*duration+*tailDuration)/(250*time.Millisecond))))
			for index := range results {
				time.Sleep(time.Until(startedAt.Add(time.Duration(index) * 250 * time.Millisecond)))
				checks.Go(func() {
					client := newClient(false, true)
					client.Timeout, results[index] = 2*time.Second, 'X'
					if response, err := client.Get("https://" + *address + "/readyz"); err == nil && response.StatusCode == 200 {
						results[index] = '.'
					}
				})
			}
			checks.Wait()
			fmt.Printf("  health %s|%s\n", results[:*duration/(250*time.Millisecond)], results[*duration/(250*time.Millisecond):])
		})
	}
	for range *workerCount {
		group.Go(func() {
			for runRequest(); time.Since(startedAt) < *duration; {
				runRequest()
			}
		})
	}
	for index := 0; *rate > 0 && time.Since(startedAt) < *duration; index++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / time.Duration(*rate))))
		group.Go(runRequest)
	}
	for time.Since(startedAt) < *duration+*tailDuration {
		time.Sleep(20 * time.Millisecond)
		group.Go(runRequest)
	}
	group.Wait()
	var lines []string
	acknowledgedCount, unknownCount := 0, 0
	for key, values := range latencies {
		slices.Sort(values)
		lines = append(lines, fmt.Sprintf("  %s: n=%d p50=%v max=%v", key, len(values), values[len(values)/2], values[len(values)-1]))
		if strings.HasPrefix(key, *method+" 200") {
			acknowledgedCount += len(values)
		} else if strings.HasPrefix(key, *method) && !strings.HasPrefix(key, *method+" 503") {
			unknownCount += len(values)
		}
	}
	slices.Sort(lines)
	fmt.Println(strings.Join(lines, "\n"))
	if *hotCount > 0 {
		total := 0
		for index := range *hotCount {
			_, text := send(checker, time.Minute, "GET", fmt.Sprint(prefix, "/hot", index), "")
			var version int
			fmt.Sscanf(regexp.MustCompile(`"version":\d+`).FindString(text), `"version":%d`, &version)
			total += version - 1
		}
		fmt.Println("  versions", total, "acknowledged", acknowledgedCount, "unknown", unknownCount)
	}
	var checkedCount, wrongCount, failedCount atomic.Int64
	slots, counts := make(chan struct{}, 32), map[int]int{}
	for path, status := range statuses {
		if counts[status]++; status != 200 && status != 503 || counts[status] > 1500 {
			continue
		}
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			actual, _ := send(checker, time.Minute, "GET", path, "")
			if checkedCount.Add(1); actual != 200 && actual != 404 {
				failedCount.Add(1)
			} else if (actual == 200) != (status == 200) {
				wrongCount.Add(1)
				fmt.Println("WRONG", path, status, actual)
			}
		})
	}
	group.Wait()
	fmt.Println("  checked", checkedCount.Load(), "wrong", wrongCount.Load(), "unreadable", failedCount.Load())
}
