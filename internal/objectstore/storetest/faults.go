package storetest

import (
	"bytes"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
)

var listEntryPattern = regexp.MustCompile(`(?s)<Contents>.*?</Contents>`)

// NewPage returns an Interceptor that answers with body, and with the headers of a static file.
func NewPage(statusCode int, contentType, body string) Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body) // The client reports a failure.
		maps.Copy(writer.Header(), http.Header{
			"Content-Type": {contentType}, "Etag": {`"65a1-2f"`}, "Last-Modified": {"Sun, 10 Jan 2027 10:00:00 GMT"},
		})
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, body)
	}
}

// NewError returns an Interceptor that answers with an error of S3.
func NewError(statusCode int, code string) Interceptor {
	return NewPage(statusCode, "application/xml", "<Error><Code>"+code+"</Code><Message>"+code+"</Message></Error>")
}

// NewListEditor returns an Interceptor that replaces the entries of each list by the result of edit.
func NewListEditor(edit func(entries [][]byte) [][]byte) Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		recorder := httptest.NewRecorder()
		server.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		if request.URL.Query().Has("list-type") {
			const endTag = "</ListBucketResult>"
			entries := bytes.Join(edit(listEntryPattern.FindAll(body, -1)), nil)
			body = bytes.Replace(listEntryPattern.ReplaceAll(body, nil), []byte(endTag), append(entries, endTag...), 1)
		}
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(body) // The client reports a failure.
	}
}

// NewInterruption returns an Interceptor that executes the request, and sends as many bytes of the response, with its
// headers, as chooseBytes returns for their number. It then resets the connection or, if stalls, leaves it open.
func NewInterruption(chooseBytes func(totalBytes int) int, stalls bool) Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		recorder := httptest.NewRecorder()
		server.ServeHTTP(recorder, request)
		response := recorder.Result()
		defer response.Body.Close()
		response.ContentLength = int64(recorder.Body.Len())
		response.Header.Set("Content-Length", strconv.Itoa(recorder.Body.Len()))
		response.Close = true
		var encoded bytes.Buffer
		_ = response.Write(&encoded) // A buffer accepts everything.
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer connection.Close()
		_, _ = connection.Write(encoded.Bytes()[:chooseBytes(encoded.Len())]) // The client reports a failure.
		if stalls {
			_, _ = io.Copy(io.Discard, connection)
		} else {
			_ = connection.(*net.TCPConn).SetLinger(0)
		}
	}
}

// ListTransientFaults returns, by name, the responses after which a client must repeat any request.
func ListTransientFaults() map[string]Interceptor {
	const page = "<html><body>Down for maintenance</body></html>"
	return map[string]Interceptor{
		"SlowDown":        NewError(http.StatusServiceUnavailable, "SlowDown"),
		"TooManyRequests": NewError(http.StatusTooManyRequests, "TooManyRequests"),
		"Conflict":        NewError(http.StatusConflict, "ConditionalRequestConflict"),
		"Page200":         NewPage(http.StatusOK, "text/html", page),
		"Page302":         NewPage(http.StatusFound, "text/html", page),
		"Page403":         NewPage(http.StatusForbidden, "text/html", page),
		"Page404":         NewPage(http.StatusNotFound, "text/plain", "404 page not found"),
		"Page412":         NewPage(http.StatusPreconditionFailed, "text/html", page),
		"Page502":         NewPage(http.StatusBadGateway, "text/html", page),
	}
}
