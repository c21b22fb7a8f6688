// Package webui serves the web page. Its files are static and hold no cluster data: the page reads the native API, and
// the Tempo API for searches.
//
// The URL holds the view and its parameters, so an alert can link to it. A visible tab refreshes every 10 s, or after
// ten times the duration of a slower load, up to 30 s. The rules' usage is refreshed every 5 minutes. A stored trace
// loads once, and again when its ID is submitted. A request fails once the server has sent nothing for 60 s, or 10 s
// for the status and the pipeline, and the page then says when its data was received. The cluster's health is refreshed separately, and
// is unknown after a failed request or when it is 25 s old. A search runs only when it is submitted.
//
// What the URL lacks, such as filters, the focus and the selected span, is saved with the history entry.
//
// # Charts
//
//   - Sealed windows have solid lines and filled points. Partial windows have dashed lines and hollow points.
//   - A large point has an exemplar, and a click opens that trace. A point's tooltip has its unrounded value.
//   - The chart has the top 10 groups of each window. A gap means that a group had no span or was not among them. The
//     10 groups with the highest totals have colors, and the others are gray.
//   - The table has the newest point of each group in the range, whatever its rank, for up to 1,000 groups per version.
//     A notice says when it may omit some. With several by fields, a group's label names each one that it has.
//     A group without a span in the newest settled window is marked as old, and follows the others.
//   - The warnings about the range appear above the chart, one line per cause, and those of one point in its tooltip.
//     During a stall, the problems from the cluster's status follow.
//   - Each rule version has its own lines. Versions with different units have separate charts. A version that lacks
//     the selected quantile shows its nearest one, and names it. Points are joined at the newest version's interval.
//   - A histogram is drawn as its span count. Use the Prometheus API for its quantiles or a heat map.
//
// # Traces
//
// The view shows the trace's status, why it is incomplete if it is, and how many spans were folded. It selects the
// deepest error span. Only the rows in the viewport are rendered, so a trace may have 100,000 spans. Timestamps and
// integer attributes keep all 64 bits.
//
// The inputs select spans:
//   - Click, ↑, ↓, Home, End: A span, whose attributes, events, links and resource appear beside the waterfall.
//   - Enter in the search box: The next span whose name, service or ID contains the text.
//   - Next error: The next span with an error status.
//
// # Security
//
//   - Span names, attributes and labels are only ever inserted as text. The Content-Security-Policy allows no inline
//     script or style, no other origin and no framing, and disables HTML sinks such as innerHTML through Trusted Types.
//   - If an API request gets status 401, the page asks for a token, keeps it in the tab's sessionStorage, and sends it
//     as Authorization: Bearer. The files at / and /static/ hold no cluster data, and must be reachable without a
//     token. Status 403 for a token also causes the prompt.
//   - All URLs are relative, so a reverse proxy may serve the port under a path prefix.
//
// # Development
//
// The ES modules in internal/server/webui/static are served as written. make lint checks their JSDoc types with tsc.
//
//	go test ./test/clients/web -screenshot-directory /tmp      # Tests in Chromium, on a running cluster.
//	go test ./test/clients/web -run '^$' -bench . -benchtime 1x
package webui
