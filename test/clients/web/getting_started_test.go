package web

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const repositoryRoot = "../../.."

// findSubmatches returns the first group of each match of pattern, which must match.
func findSubmatches(t *testing.T, pattern, text string) (groups []string) {
	t.Helper()
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	if len(groups) == 0 {
		t.Fatalf("pattern %s does not match:\n%s", pattern, text)
	}
	return groups
}

// readDocumentWithFreePorts returns the page with a free port in place of each of its ports, and the
// environment variables that make the commands use those ports.
func readDocumentWithFreePorts(t *testing.T) (document string, environment []string) {
	content, err := os.ReadFile(repositoryRoot + "/docs/getting-started.md")
	requireNoError(t, err)
	basePort, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	// OTLP over HTTP has the last port of the first collector, whose ports follow the workers'.
	otlpOffset := (&localcluster.Options{WorkerCount: 3, CollectorCount: 1}).CountPorts() - 1
	offsets := map[string]int{"127.0.0.1:9480": 0, "127.0.0.1:4318": otlpOffset, "127.0.0.1:9091": 99}
	document = regexp.MustCompile(`(127\.0\.0\.1|localhost):\d+`).ReplaceAllStringFunc(string(content), func(address string) string {
		offset, isKnown := offsets[address]
		if !isKnown {
			t.Fatalf("the page uses the address %s, for which the test has no free port", address)
		}
		return fmt.Sprint("127.0.0.1:", basePort+offset)
	})
	return document, []string{fmt.Sprint("SPANFOLD_BASE_PORT=", basePort), fmt.Sprint("SPANFOLD_API=http://127.0.0.1:", basePort)}
}

// runCodeBlocks runs all blocks but the last in one shell, and returns their output lines.
// The last block, which stops the programs, runs when the test ends.
func runCodeBlocks(t *testing.T, blocks, environment []string) (lines []string) {
	const pauseMarker = "paused until the end of stdin"
	blocks = slices.Insert(blocks, len(blocks)-1, "echo "+pauseMarker+"; read -r || true\n")
	ctx, cancel := context.WithTimeout(context.Background(), 3*waitTimeout)
	t.Cleanup(cancel)
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", "trap 'for pid in $(jobs -rp); do kill $pid; done; wait' EXIT\n"+strings.Join(blocks, ""))
	shell.Dir, shell.Stderr = repositoryRoot, t.Output()
	goFlags := "GOFLAGS=-pgo=off " + os.Getenv("GOFLAGS") // Other flags would compile every dependency again.
	shell.Env = slices.Concat(os.Environ(), environment, []string{"TMPDIR=" + t.TempDir(), goFlags})
	shell.Cancel = func() error { return shell.Process.Signal(syscall.SIGTERM) }
	stdin, err := shell.StdinPipe()
	requireNoError(t, err)
	stdout, err := shell.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, shell.Start())
	t.Cleanup(func() {
		requireNoError(t, stdin.Close())
		requireNoError(t, shell.Wait())
	})
	for scanner := bufio.NewScanner(stdout); scanner.Scan(); lines = append(lines, scanner.Text()) {
		if scanner.Text() == pauseMarker {
			return lines
		}
	}
	t.Fatalf("the shell exited before the last block, with the output:\n%s", strings.Join(lines, "\n"))
	return nil
}

func TestGettingStartedLeadsFromAlertToFailingSpan(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"prometheus", "curl", "jq", "chromium"} {
		clustertest.FindProgram(t, program)
	}
	document, environment := readDocumentWithFreePorts(t)
	lines := runCodeBlocks(t, findSubmatches(t, "(?s)```sh\n(.*?)```", document), environment)
	output := strings.Join(lines, "\n")

	actualAlerts := slices.Sorted(slices.Values(findSubmatches(t, `(?m)^(firing .*)$`, output)))
	if expected := strings.Split(findSubmatches(t, "(?s)```text\n(.*?)\n```", document)[0], "\n"); !slices.Equal(actualAlerts, expected) {
		t.Errorf("the alerts are %q, expected %q", actualAlerts, expected)
	}
	// The alert can fire before the hold of its exemplar has ended. All five spans are readable in both cases.
	findSubmatches(t, `(?s)Status: +(complete.*Keep reason: +error.*5 stored, 0 folded|`+
		`pending.*Keep reason: +error.*0 stored, 0 folded, 5 pending).*authorize card: connection reset`, output)

	page := startBrowser(t)
	page.openURL(findSubmatches(t, `<(http://\S+)>`, document)[0])
	page.waitForText("[aria-current=true]", "p99")
	page.waitForText("tbody", "storefront *s ")
	page.checkElementCount(".line:has(circle)", 3, 3)
	page.saveScreenshot("chart")

	page.openURL(findSubmatches(t, `firing storefront (\S+)`, output)[0])
	page.waitForText("tbody", "storefront")
	page.checkElementCount(".line", 1, 1)
	page.followLink(".line a")
	page.waitForText(".trace-summary", "keep reason: error · spans: 5 stored, 0 folded")
	page.checkElementCount("[data-state=complete]", 1, 1)
	page.waitForText(selectedSpanSelector, "payments")
	page.waitForText(".details", "exception.message authorize card: connection reset")
	page.saveScreenshot("trace")

	page.followLink("nav a[href='#overview']")
	page.waitForText(errorServicesSelector+" tbody", "payments")
	page.waitForText(errorServicesSelector+" tbody", "storefront")
	page.waitForText("[aria-label=Throughput]", "spans/s")
	page.saveScreenshot("overview")
	page.followLink(errorServicesSelector + " a[href*=storefront]")
	page.waitForSearchResult("storefront")
	page.followLink("a[href*=statusMessage]")
	page.waitForSearchResult("statusMessage=authorize card")
	page.checkPhoneLayout("search")
	page.followLink("[aria-label=Traces] td:nth-child(2) a")
	page.waitForText(".details", "exception.message authorize card: connection reset")
}
