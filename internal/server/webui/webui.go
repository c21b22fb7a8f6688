package webui

import (
	"embed"
	"net/http"
)

// contentSecurityPolicy allows only the embedded files and requests to the same origin. Trusted Types
// with no policy make every assignment of a string to an HTML sink, such as innerHTML, fail.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed index.html static
var files embed.FS

// ServeFile serves / and the files under /static/.
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-cache")
	http.FileServerFS(files).ServeHTTP(writer, request)
}
