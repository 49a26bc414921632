package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	exportPattern         = regexp.MustCompile(`(?m)^export (\w+)=(.*)$`)
	currentVersionPattern = regexp.MustCompile(`current version is (\d+)`)
)

// A gatewayClient sends Vault KV v2 requests to the gateway of any site. It never resends a write.
type gatewayClient struct {
	client *http.Client
	urls   []string
	token  string
}

type gatewayResponse struct {
	statusCode int
	errorClass string
	retryAfter string
	body       []byte
}

// secretFields has the JSON fields of a secret, which HTTP nests and the CLI prints side by side.
type secretFields struct {
	Value       []byte `json:"value_base64,omitempty"`
	Version     int    `json:"version,omitempty"`
	CreatedTime string `json:"created_time,omitempty"`
	IsDestroyed *bool  `json:"destroyed,omitempty"`
}

// newGatewayClient takes the output of `sharevault dev env`.
func newGatewayClient(exports string) (*gatewayClient, error) {
	variables := map[string]string{}
	for _, match := range exportPattern.FindAllStringSubmatch(exports, -1) {
		variables[match[1]] = strings.Trim(match[2], "'")
	}
	authority, err := os.ReadFile(variables["VAULT_CACERT"])
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 256}
	return &gatewayClient{
		client: &http.Client{Transport: transport, Timeout: time.Minute},
		urls:   strings.Split(variables["SHAREVAULT_GATEWAYS"], ","),
		token:  variables["VAULT_TOKEN"],
	}, nil
}

// sendRequest sends body, unless it is nil, as JSON to resource, which is below /v1/.
func (g *gatewayClient) sendRequest(site int, token, method, resource string, body any) (gatewayResponse, error) {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return gatewayResponse{}, err
		}
	}
	request, err := http.NewRequest(method, g.urls[site]+"/v1/"+resource, &encoded)
	if err != nil {
		return gatewayResponse{}, err
	}
	request.Header.Set("X-Vault-Token", token)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := g.client.Do(request)
	if err != nil {
		return gatewayResponse{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	errorClass := response.Header.Get("X-Sharevault-Error")
	return gatewayResponse{response.StatusCode, errorClass, response.Header.Get("Retry-After"), content}, err
}

func buildPutBody(value []byte) map[string]any {
	return map[string]any{"data": map[string][]byte{"value_base64": value}}
}

// executeOperation sends o and stores its result in o.
func (g *gatewayClient) executeOperation(o *operation) {
	method, resource, body := http.MethodGet, "data/"+o.Path, any(nil)
	switch o.Kind {
	case kindGet:
		if o.RequestedVersion != 0 {
			resource += "?version=" + strconv.Itoa(o.RequestedVersion)
		}
	case kindPut, kindCheckAndSet:
		fields := buildPutBody(encodeValue(o.Path, o.ValueID))
		if o.Kind == kindCheckAndSet {
			fields["options"] = map[string]int{"cas": o.ExpectedVersion}
		}
		method, body = http.MethodPost, fields
	case kindDelete:
		method = http.MethodDelete
	case kindUndelete, kindDestroy:
		o.ExpectedVersion = max(o.ExpectedVersion, 1)
		method, resource = http.MethodPost, string(o.Kind)+"/"+o.Path
		body = map[string][]int{"versions": {o.ExpectedVersion}}
	case kindList:
		method, resource = "LIST", "metadata/"+o.Path
	}
	response, isReceived := g.sendOperation(o, method, resource, body)
	if !isReceived {
		return
	}
	if err := decodeResponse(o, response); err != nil {
		o.Outcome, o.Message = outcomeUndocumented, err.Error()
	}
}

// sendOperation stores the status of the response in o or, if none is received, the outcome.
func (g *gatewayClient) sendOperation(o *operation, method, resource string, body any) (_ gatewayResponse, isReceived bool) {
	response, err := g.sendRequest(o.Site, cmp.Or(o.Token, g.token), method, "secret/"+resource, body)
	if err != nil {
		o.Outcome, o.Message = outcomeIndeterminate, err.Error()
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
			o.Outcome = outcomeRefused
		}
		return response, false
	}
	o.Status, o.RetryAfter = response.formatStatus(), response.retryAfter
	return response, true
}

func (r gatewayResponse) formatStatus() string {
	return strings.TrimSpace(fmt.Sprint(r.statusCode, " ", r.errorClass))
}

const (
	statusOverloaded  = "503 overloaded"
	statusRateLimited = "503 rate-limited"
)

var outcomeByStatus = map[string]outcome{
	"200":               outcomeSuccess,
	"204":               outcomeSuccess,
	"400 conflict":      outcomeConflict,
	"404 not-found":     outcomeNotFound,
	"501 indeterminate": outcomeIndeterminate,
	statusOverloaded:    outcomeRefused,
	statusRateLimited:   outcomeRefused,
	"503 unavailable":   outcomeRefused,
}

func decodeResponse(o *operation, response gatewayResponse) error {
	var body struct {
		Errors []string
		Data   struct {
			secretFields
			Data, Metadata secretFields
			Keys           []string
		}
	}
	if response.statusCode != http.StatusNoContent {
		if err := json.Unmarshal(response.body, &body); err != nil {
			return fmt.Errorf("status %s: %w", response.formatStatus(), err)
		}
	}
	o.Outcome, o.Message = outcomeByStatus[response.formatStatus()], strings.Join(body.Errors, "; ")
	switch {
	case o.Outcome == "":
		return fmt.Errorf("status %s: %s", response.formatStatus(), o.Message)
	case o.Outcome == outcomeConflict:
		if match := currentVersionPattern.FindStringSubmatch(o.Message); match != nil {
			o.Version, _ = strconv.Atoi(match[1])
		}
	case o.isAcknowledgedPut():
		o.Version, o.CreatedTime = body.Data.Version, body.Data.CreatedTime
	case o.Kind == kindGet && o.isAnswered():
		o.Version, o.CreatedTime = body.Data.Metadata.Version, body.Data.Metadata.CreatedTime
		if o.hasReturnedValue() {
			o.ValueID = identifyValue(o.Path, body.Data.Data.Value)
		} else {
			o.IsDestroyed = body.Data.Metadata.IsDestroyed
		}
	case o.Kind == kindList:
		for _, key := range body.Data.Keys {
			o.Paths = append(o.Paths, o.Path+"/"+key)
		}
	}
	return nil
}
