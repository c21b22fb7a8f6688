//go:build longtests

// Package dist tests the Helm chart without Kubernetes.
package dist

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

type probe struct {
	HTTPGet struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

type container struct {
	Args           []string
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
}

func runProgram(t *testing.T, program string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	otlptest.CheckNoError(t, err)
	return output
}

func renderCoreContainer(t *testing.T) container {
	rendered := runProgram(t, "helm", "template", "spanfold", "../../deploy/helm", "--namespace=tracing", "--set=image=spanfold", "--kube-version=1.35.0")
	for decoder := yaml.NewDecoder(bytes.NewReader(rendered)); ; {
		var manifest struct {
			Metadata struct{ Name string }
			Spec     struct {
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		otlptest.CheckNoError(t, decoder.Decode(&manifest))
		if manifest.Metadata.Name == "spanfold-core" {
			return manifest.Spec.Template.Spec.Containers[0]
		}
	}
}

func waitForStatusCode(t *testing.T, expected int, urls ...string) {
	t.Helper()
	clustertest.Waiter{Timeout: 3 * time.Minute}.WaitUntil(t, func() error {
		for _, url := range urls {
			output, err := exec.CommandContext(t.Context(),
				"curl", "--silent", "--noproxy", "*", "--cacert", "certs/ca.crt", "--write-out", "%{http_code}", url).Output()
			if !strings.HasSuffix(string(output), fmt.Sprint(expected)) {
				return errors.Join(fmt.Errorf("%s returned %q, expected status %d", url, output, expected), err)
			}
		}
		return nil
	})
}

// checkProbesDuringBackpressure makes the pods refuse spans one after the other, by a disk that fails its write probe.
func checkProbesDuringBackpressure(t *testing.T, readinessURLs []string) {
	for index, url := range readinessURLs {
		path := fmt.Sprintf("spanfold-core-%d/node/objects", index)
		otlptest.CheckNoError(t, os.Rename(path, path+".moved"))
		baseURL, _, _ := strings.Cut(url, "?")
		waitForStatusCode(t, http.StatusServiceUnavailable, baseURL+"?role=collector")
		if index == 0 { // The other pods take its spans and queries.
			waitForStatusCode(t, http.StatusServiceUnavailable, url)
		}
	}
	waitForStatusCode(t, http.StatusOK, readinessURLs...)
}

// TestCorePodsFormCluster runs the core pods' arguments as processes, with loopback addresses for their DNS names.
func TestCorePodsFormCluster(t *testing.T) {
	core, executable, root := renderCoreContainer(t), clustertest.BuildBinary(t), t.TempDir()
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	t.Chdir(root)
	runProgram(t, executable, "certs", "create", "--output-dir=certs", "spanfold", "--extra-name=127.0.0.2", "--extra-name=127.0.0.3")
	runProgram(t, executable, "tokens", "create", "operator", "--scope=admin", "--auth-file=auth.yaml", "--output-file=operator.token")
	common := []string{"/etc/spanfold/tls", "certs/spanfold", "/etc/spanfold/auth/", "", ":4317", fmt.Sprint(":", basePort), ":4318", fmt.Sprint(":", basePort+1), ":94", fmt.Sprint(":", basePort/100)}
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	for index, host := range hosts {
		common = append(common, fmt.Sprintf("spanfold-core-%d.spanfold-nodes.tracing.svc", index), host)
	}
	var livenessURLs, readinessURLs []string
	var lastPod *exec.Cmd
	for index, host := range hosts {
		name := fmt.Sprint("spanfold-core-", index)
		pod := strings.NewReplacer("$(POD_NAME)", name, "$(POD_ZONE)", "", "0.0.0.0", host, "/var/lib/spanfold", filepath.Join(root, name))
		localizeText := func(text string) string { return strings.NewReplacer(common...).Replace(pod.Replace(text)) }
		command := exec.CommandContext(t.Context(), executable, strings.Split(localizeText(strings.Join(core.Args, "\n")), "\n")...)
		command.Stderr = t.Output()
		otlptest.CheckNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context has killed it.
		lastPod = command
		formatURL := func(check probe) string {
			return localizeText(check.HTTPGet.Scheme + "://" + host + ":" + check.HTTPGet.Port + check.HTTPGet.Path)
		}
		livenessURLs = append(livenessURLs, formatURL(core.LivenessProbe))
		readinessURLs = append(readinessURLs, formatURL(core.ReadinessProbe))
	}
	waitForStatusCode(t, http.StatusOK, slices.Concat(livenessURLs, readinessURLs)...)
	statusArguments := []string{"status", fmt.Sprint("--api=https://127.0.0.1:", basePort+80), "--ca-file=certs/ca.crt"}
	if exec.CommandContext(t.Context(), executable, statusArguments...).Run() == nil {
		t.Error("status succeeded without a token, expected a refusal")
	}
	if actual := runProgram(t, executable, append(statusArguments, "--token-file=operator.token")...); !bytes.Contains(actual, []byte("spanfold-core-2")) {
		t.Errorf("status is %s, expected it to list spanfold-core-2", actual)
	}
	checkProbesDuringBackpressure(t, readinessURLs)
	runProgram(t, executable, append(statusArguments, "--token-file=operator.token")...)
	otlptest.CheckNoError(t, lastPod.Process.Signal(syscall.SIGTERM))
	otlptest.CheckNoError(t, lastPod.Wait())
}
