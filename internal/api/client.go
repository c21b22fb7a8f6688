package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/security"
)

// PathPrefix begins the path of every endpoint of the native API.
const PathPrefix = "/spanfold/v1"

// maxErrorBodyBytes is large because a rejected ApplyRequest lists the error of every rule.
const maxErrorBodyBytes = 16 << 20

// Client calls the native API of one query node. It is safe for concurrent use. Each method makes
// one attempt, bounded only by its context. A status other than 2xx is returned as an *Error.
type Client struct {
	baseURL    string
	httpClient *http.Client
}

// NewClient returns a Client for a URL such as http://127.0.0.1:9480.
func NewClient(baseURL string) *Client {
	return NewClientWithCredentials(baseURL, security.Credentials{})
}

// NewClientWithCredentials is NewClient for a cluster that has its own CA or needs a token.
func NewClientWithCredentials(baseURL string, credentials security.Credentials) *Client {
	return &Client{baseURL: strings.TrimRight(baseURL, "/"), httpClient: credentials.NewHTTPClient()}
}

// GroupParameterPrefix precedes a field name in the query parameters of ResultQuery.Group.
const GroupParameterPrefix = "group."

// ResultQuery selects the results with Start <= window_start < End. A nil bound is unbounded.
type ResultQuery struct {
	Rule       string // Empty selects all rules.
	Start, End *int64
	// Group selects groups by the label of fields, as written in the rule's by(). It needs Rule.
	Group map[string]string
	// Top, if positive, selects that many groups with the highest values in each window. It needs Rule.
	Top int
	// Quantile, unless nil, makes Top rank by each version's quantile nearest to it, instead of the last written one.
	Quantile *float64
	// Newest, if positive, selects the newest row of each group, for at most that many groups. It needs Rule.
	Newest int
	// VisitWarning, unless nil, receives each warning about the whole response, before the first result.
	VisitWarning func(Warning)
}

// StreamResults calls visit for each result as it arrives, and stops at the first error of visit.
// The results are complete only if it returns nil.
func (client *Client) StreamResults(ctx context.Context, query ResultQuery, visit func(Result) error) error {
	parameters := encodeTimeRange(query.Start, query.End)
	if query.Rule != "" {
		parameters.Set("rule", query.Rule)
	}
	for field, label := range query.Group {
		parameters.Set(GroupParameterPrefix+field, label)
	}
	if query.Newest != 0 {
		parameters.Set("newest", strconv.Itoa(query.Newest))
	}
	if query.Quantile != nil {
		parameters.Set("quantile", strconv.FormatFloat(*query.Quantile, 'g', -1, 64))
	}
	if query.Top != 0 {
		parameters.Set("top", strconv.Itoa(query.Top))
	}
	response, err := client.sendRequest(ctx, http.MethodGet, "/results?"+parameters.Encode(), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if query.VisitWarning != nil {
		for _, warning := range listWarnings(response.Header) {
			query.VisitWarning(warning)
		}
	}
	return decodeLines(response, visit)
}

// ListWindows returns the windows with start <= window_start < end. A nil bound is unbounded.
func (client *Client) ListWindows(ctx context.Context, start, end *int64) ([]Window, error) {
	var windows []Window
	err := streamLines(ctx, client, "/windows?"+encodeTimeRange(start, end).Encode(), func(window Window) error {
		windows = append(windows, window)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return windows, nil
}

// GetTrace returns a trace. If no span is stored or pending, the error is an *Error with status 404.
func (client *Client) GetTrace(ctx context.Context, hexID string) (Trace, error) {
	return fetchDocument[Trace](ctx, client, http.MethodGet, "/traces/"+url.PathEscape(hexID), nil)
}

// StreamSpans calls visit with the stored spans of a trace of any size, as OTLP/JSON requests, and then
// with a Trace without spans. The lines are complete only if it returns nil.
func (client *Client) StreamSpans(ctx context.Context, hexID string, visit func(json.RawMessage) error) error {
	return streamLines(ctx, client, "/traces/"+url.PathEscape(hexID)+"/spans", visit)
}

// GetStatus returns the progress of the pipeline and the state of each node.
func (client *Client) GetStatus(ctx context.Context) (Status, error) {
	return fetchDocument[Status](ctx, client, http.MethodGet, "/status", nil)
}

// DrainNode starts to drain a node and reports the progress. It is idempotent: repeat it until
// Remaining is empty.
func (client *Client) DrainNode(ctx context.Context, id string) (DrainResponse, error) {
	return fetchDocument[DrainResponse](ctx, client, http.MethodPost, "/nodes/"+url.PathEscape(id)+"/drain", nil)
}

// RemoveNode removes a node from the cluster.
func (client *Client) RemoveNode(ctx context.Context, id string, request RemoveRequest) error {
	response, err := client.sendRequest(ctx, http.MethodPost, "/nodes/"+url.PathEscape(id)+"/remove", request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func encodeTimeRange(start, end *int64) url.Values {
	parameters := url.Values{}
	if start != nil {
		parameters.Set("start", strconv.FormatInt(*start, 10))
	}
	if end != nil {
		parameters.Set("end", strconv.FormatInt(*end, 10))
	}
	return parameters
}

func fetchDocument[Document any](ctx context.Context, client *Client, method, path string, body any) (Document, error) {
	var document Document
	response, err := client.sendRequest(ctx, method, path, body)
	if err != nil {
		return document, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&document); err != nil {
		return document, fmt.Errorf("%s %s: decode response: %w", method, response.Request.URL.Redacted(), err)
	}
	return document, nil
}

func streamLines[Line any](ctx context.Context, client *Client, path string, visit func(Line) error) error {
	response, err := client.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return decodeLines(response, visit)
}

// decodeLines decodes a JSON lines response. A server that fails mid-stream aborts the response, so
// even a truncation between two lines arrives as io.ErrUnexpectedEOF, not as io.EOF.
func decodeLines[Line any](response *http.Response, visit func(Line) error) error {
	decoder := json.NewDecoder(response.Body)
	for lineNumber := 1; ; lineNumber++ {
		var line Line
		err := decoder.Decode(&line)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("GET %s: response is truncated or invalid at line %d: %w", response.Request.URL.Redacted(), lineNumber, err)
		}
		if err := visit(line); err != nil {
			return err
		}
	}
}

// sendRequest sends body as JSON unless it is nil. It returns only responses with a 2xx status.
func (client *Client) sendRequest(ctx context.Context, method, path string, body any) (*http.Response, error) {
	return client.sendRequestToPath(ctx, method, PathPrefix+path, body)
}

func (client *Client) sendRequestToPath(ctx context.Context, method, path string, body any) (*http.Response, error) {
	if !strings.HasPrefix(client.baseURL, "http://") && !strings.HasPrefix(client.baseURL, "https://") {
		return nil, fmt.Errorf("invalid API URL %q: expected http://HOST:PORT or https://HOST:PORT", client.baseURL)
	}
	var encodedBody bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encodedBody).Encode(body); err != nil {
			return nil, fmt.Errorf("encode request body: %w", err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, client.baseURL+path, &encodedBody)
	if err != nil {
		return nil, fmt.Errorf("invalid API URL: %w", err)
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := client.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		return nil, decodeError(response)
	}
	return response, nil
}

// decodeError also describes responses that are not an Error document, such as those of a proxy.
func decodeError(response *http.Response) *Error {
	failure := &Error{StatusCode: response.StatusCode}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err == nil && strings.Contains(response.Request.URL.Path, "/tempo/api/") && strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain") {
		failure.Message = fmt.Sprintf("%.2000s", bytes.TrimSpace(body))
	} else if err != nil || json.Unmarshal(body, failure) != nil || failure.Message == "" {
		failure.Message = fmt.Sprintf("%s %s: HTTP status %d: %.200q",
			response.Request.Method, response.Request.URL.Redacted(), response.StatusCode, bytes.TrimSpace(body))
	}
	return failure
}
