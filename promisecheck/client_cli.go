package main

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

var outcomeByExitCode = map[int]outcome{
	0: outcomeSuccess,
	3: outcomeConflict,
	4: outcomeRefused,
	5: outcomeIndeterminate,
	9: outcomeNotFound,
}

// executeOperation runs o as a command of a client in o.Site, and stores its result in o.
func (c *cluster) executeOperation(o *operation) {
	arguments, stdin := []string{string(o.Kind), o.Path}, []byte(nil)
	switch o.Kind {
	case kindGet:
		arguments = append(arguments, "--json")
	case kindPut, kindCheckAndSet:
		arguments, stdin = []string{"put", o.Path, "--json"}, encodeValue(o.Path, o.ValueID)
		if o.Kind == kindCheckAndSet {
			arguments = append(arguments, "--cas", strconv.Itoa(o.ExpectedVersion))
		}
	}
	result := c.runOperation(o, stdin, arguments)
	switch {
	case o.Kind == kindList && o.Outcome == outcomeSuccess:
		o.Paths = strings.Fields(string(result.stdout))
	case o.isAcknowledgedPut() || o.hasReturnedValue():
		var fields secretFields
		if err := json.Unmarshal(result.stdout, &fields); err != nil {
			o.Outcome, o.Message = outcomeUndocumented, err.Error()
			return
		}
		o.Version, o.CreatedTime = fields.Version, fields.CreatedTime
		if o.Kind == kindGet {
			o.ValueID = identifyValue(o.Path, fields.Value)
		}
	}
}

// runOperation runs the command with arguments for o, and stores its outcome in o.
func (c *cluster) runOperation(o *operation, stdin []byte, arguments []string) commandResult {
	if o.ShortTimeout != 0 {
		arguments = append(arguments, "--timeout", o.ShortTimeout.String())
	}
	arguments = append(arguments, "--config", c.joinPath("config", fmt.Sprintf("client-%d.toml", o.Site)))

	result := c.runCommand(stdin, arguments...)
	if o.Outcome, o.Message = outcomeByExitCode[result.exitCode], result.stderr; o.Outcome == "" {
		o.Outcome, o.Message = outcomeUndocumented, fmt.Sprintf("exit code %d: %s", result.exitCode, result.stderr)
	}
	return result
}
