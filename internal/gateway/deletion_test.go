package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	dataRoute     = "secret/data/a"
	metadataRoute = "secret/metadata/a"
	deleteRoute   = "secret/delete/a"
	undeleteRoute = "secret/undelete/a"
	destroyRoute  = "secret/destroy/a"
)

func TestDeletionSequence(t *testing.T) {
	runSteps(t, newTestHandler(), []step{
		{"PUT", undeleteRoute, `{"versions":[1]}`, 204, ""},
		{"DELETE", metadataRoute, "", 204, ""},
		{"PUT", dataRoute, `{"data":{"k":1}}`, 200, ""},
		{"PUT", dataRoute, `{"data":{"k":2}}`, 200, ""},
		{"POST", deleteRoute, `{"versions":[0,1,3]}`, 204, ""},
		{"POST", destroyRoute, `{"versions":[1]}`, 204, ""},
		{"POST", destroyRoute, `{"versions":[0]}`, 204, ""},
		{"GET", dataRoute, "", 200, `{"k":2}`},
		{"POST", deleteRoute, `{"versions":["2",9]}`, 204, ""},
		{"GET", dataRoute, "", 404, `Z","destroyed":false,"version":2`},
		{"PATCH", dataRoute, `{"data":{"k":3}}`, 404, `Z","destroyed":false,"version":2`},
		{"POST", undeleteRoute, `{"versions":[1]}`, 204, ""},
		{"GET", metadataRoute, "", 200, `Z","destroyed":false}`},
		{"POST", undeleteRoute, `{"versions":[2]}`, 204, ""},
		{"GET", dataRoute, "", 200, `{"k":2}`},
		{"PUT", destroyRoute, `{"versions":[2]}`, 204, ""},
		{"POST", undeleteRoute, `{"versions":[2]}`, 204, ""},
		{"GET", dataRoute, "", 404, `"deletion_time":"","destroyed":true,"version":2`},
		{"PUT", dataRoute, `{"data":{},"options":{"cas":0}}`, 400, "did not match"},
		{"PUT", dataRoute, `{"data":{},"options":{"cas":2}}`, 200, `"version":3`},
		{"DELETE", dataRoute, "", 204, ""},
		{"PUT", destroyRoute, `{"versions":[3]}`, 204, ""},
		{"GET", metadataRoute, "", 200, `Z","destroyed":true}`},
		{"DELETE", metadataRoute, "", 204, ""},
		{"GET", dataRoute, "", 404, `{"errors":[]}`},
		{"GET", metadataRoute, "", 404, `{"errors":[]}`},
		{"PATCH", dataRoute, `{"data":{}}`, 404, `{"errors":[]}`},
		{"PUT", dataRoute, `{"data":{},"options":{"cas":0}}`, 200, `"version":4`},
		{"PUT", dataRoute, `{"data":{},"options":{"cas":0}}`, 400, "did not match"},
	})
}

func TestAccessLogNamesEachDeletion(t *testing.T) {
	handler, log := newRestrictedHandler(t, "write+delete:*")
	sendRequest(handler, "PUT", dataRoute, testBody)
	log.Records = nil
	for _, route := range []string{deleteRoute, undeleteRoute, destroyRoute} {
		sendRequest(handler, "POST", route, `{"versions":[1]}`)
	}
	sendRequest(handler, "DELETE", metadataRoute, "")
	var actual, expected []string
	for _, record := range log.Records {
		actual = append(actual, fmt.Sprintf("%s %s %s %d", record.Operation, record.Path, record.Outcome, record.Version))
	}
	for _, name := range []string{"delete", "undelete", "destroy", "purge"} {
		expected = append(expected, name+" a started 0", name+" a success 1")
	}
	require.Equal(t, expected, actual)
}
