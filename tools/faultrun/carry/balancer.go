package carry

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// nginxConfig keeps its connections to the routers, as the manual says, so that senders share them.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream routers { %s keepalive 4; }
  server { listen %s; location / { proxy_pass http://routers; proxy_http_version 1.1; proxy_set_header Connection "";
    proxy_set_header Host localhost; proxy_read_timeout 6s; } } }`

// balancer is nginx before all the routers.
type balancer struct {
	url   string
	nginx *exec.Cmd
	ended chan struct{}
	web   http.Client
}

func startBalancer(dir string, routers []string) (*balancer, error) {
	free, err := ports.Reserve()
	if err != nil {
		return nil, err
	}
	var servers string
	for _, router := range routers {
		servers += "server " + strings.TrimPrefix(router, "http://") + " fail_timeout=1s; "
	}
	config, err := filepath.Abs(filepath.Join(dir, "nginx.conf"))
	if err = errors.Join(err, os.WriteFile(config, fmt.Appendf(nil, nginxConfig, servers, free), 0o600)); err != nil {
		return nil, err
	}
	b := &balancer{url: "http://" + free, ended: make(chan struct{}), web: http.Client{Timeout: 12 * time.Second}}
	b.nginx = exec.Command("nginx", "-p", filepath.Dir(config), "-c", config, "-e", "nginx.log")
	b.nginx.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		defer close(b.ended)
		// The signal comes when the thread that forked ends, so that thread is kept.
		runtime.LockOSThread()
		started <- b.nginx.Start()
		_ = b.nginx.Wait()
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return b, nil
}

func (b *balancer) close() {
	_ = b.nginx.Process.Kill()
	<-b.ended
}

func (b *balancer) carry(_ *rand.Rand, body string) (write record.Write) {
	write.Via = "nginx"
	response, err := b.web.Post(b.url+"/api/v2/write", "text/plain", strings.NewReader(body))
	if err != nil {
		write.Error = err.Error()
		return write
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	var answer record.Write
	// The balancer's own pages are no JSON, and leave every line unanswered.
	_ = json.Unmarshal(text, &answer)
	write.Status, write.Accepted, write.Refused = response.StatusCode, answer.Accepted, answer.Refused
	return write
}
