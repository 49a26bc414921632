package gateway

import (
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"
)

// singleHeaders are the headers of which the gateway reads the first value.
var singleHeaders = []string{"X-Vault-Token", "Authorization", "X-Vault-Namespace", "Content-Type", "Content-Encoding"}

// unsupportedHeaders would change the meaning of a request. Ignoring the first would return plaintext.
var unsupportedHeaders = []string{
	"X-Vault-Wrap-Ttl", "X-Http-Method-Override", "X-Http-Method", "X-Method-Override", "X-Vault-Recover-Snapshot-Id",
}

// conditionalHeaders would limit a change. A read may ignore them.
var conditionalHeaders = []string{"If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range"}

// checkHeaders refuses a request whose headers are ambiguous or cannot be honoured.
func checkHeaders(request *http.Request) error {
	header := request.Header
	for _, name := range singleHeaders {
		if count := len(header[name]); count > 1 {
			return newInvalidError("header %s appears %d times, expected at most once", name, count)
		}
	}
	err := refuseHeaders(header, unsupportedHeaders)
	if err == nil && request.Method != http.MethodGet {
		err = refuseHeaders(header, conditionalHeaders)
	}
	if err != nil {
		return err
	}
	if namespace := strings.Trim(header.Get("X-Vault-Namespace"), "/"); namespace != "" && namespace != "root" {
		return &responseError{http.StatusBadRequest, classUnsupported,
			fmt.Sprintf(`unsupported header X-Vault-Namespace %.40q: the only namespace is "root"`, namespace)}
	}
	if encoding := header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "identity") {
		return newMediaTypeError("unsupported Content-Encoding %.40q", encoding)
	}
	return nil
}

func refuseHeaders(header http.Header, names []string) error {
	for _, name := range names {
		if slices.ContainsFunc(header[name], func(value string) bool { return value != "" }) {
			return &responseError{http.StatusBadRequest, classUnsupported, "unsupported header " + name}
		}
	}
	return nil
}

// checkContentType refuses a type under which body means something else than the gateway
// would apply. It accepts the rest, such as the form type that curl sends with JSON.
func checkContentType(request *http.Request, body []byte) error {
	text := request.Header.Get("Content-Type")
	if text == "" || text == "application/json" {
		return nil
	}
	mediaType, parameters, err := mime.ParseMediaType(text)
	isMergePatch := mediaType == "application/merge-patch+json"
	isOtherPatch := !isMergePatch && strings.Contains(mediaType, "patch")
	if err != nil || isOtherPatch || isMergePatch && request.Method != http.MethodPatch {
		return newMediaTypeError("unsupported Content-Type %.80q for %s", text, request.Method)
	}
	// Other character sets agree with UTF-8 at most on ASCII.
	charset := strings.ToLower(parameters["charset"])
	if !slices.Contains([]string{"", "utf-8", "utf8"}, charset) && utf8.RuneCount(body) != len(body) {
		return newMediaTypeError("unsupported charset %.40q, expected utf-8", charset)
	}
	return nil
}

func newMediaTypeError(format string, arguments ...any) error {
	return &responseError{http.StatusUnsupportedMediaType, classUnsupported, fmt.Sprintf(format, arguments...)}
}
