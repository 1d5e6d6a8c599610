package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	freshTimeout = 2 * time.Second
	// A store tries all that it needs of the bucket at each trialPause, or retrialPause after a failure.
	trialPause, retrialPause = 3 * time.Minute, 10 * time.Second
)

// service is a bucket that can be made and tried.
type service interface {
	bucket.Bucket
	Create() error
	Prove(caller string) error
}

func (p *process) openBucket(url string) (service, error) {
	if p.drill != "" {
		return p.openForDrill(url)
	}
	return p.openS3(url)
}

func (p *process) openS3(url string) (client *bucket.S3, err error) {
	if p.guard.Credentials == nil {
		client, err = bucket.OpenS3(url, nil)
	} else {
		client, err = bucket.OpenVetted(url, p.guard.Credentials.Roots, p.vetColdStore)
	}
	if err == nil {
		client.AwaitUpload = func(bytes int) { p.scheduler.Load().AwaitTraffic(admit.Upkeep, bytes) }
	}
	return client, err
}

// vetColdStore checks the role and revocation of a cold store's certificate, if the cluster's own
// authority issued it.
func (p *process) vetColdStore(certificate *x509.Certificate) error {
	if !p.guard.Credentials.Vouches(certificate) {
		return nil
	}
	<-p.viewRead
	holder := auth.Holder{Certificate: certificate}
	if holder.Issued() < p.revokedBefore(holder.Host()) {
		return fmt.Errorf("the certificate of %s is revoked", holder.Host())
	}
	return holder.Allows(auth.ColdStoreRole)
}

// prepareBucket makes sure that a URL leads to a bucket that the cluster may use. A cluster with no
// cold data yet takes any bucket that no other cluster uses, and marks it. A cluster with cold data
// takes only its own bucket, at a new address. A backup's bucket must not be this cluster's cold
// bucket, another cluster's bucket, or one that this cluster uses from another site. The nonce is 0
// unless it has marked a cold bucket.
func (p *process) prepareBucket(_ string, req cluster.BucketRequest) (nonce uint64, _ error) {
	objects, err := p.openBucket(req.URL)
	if err != nil {
		return 0, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	view, err := p.agent.Fresh(freshTimeout)
	switch {
	case err != nil:
	case req.Backup && inColdStore(req.URL, view):
		err = objstore.ErrOwnBucket
	case req.Backup:
		if err = p.requireFree(view, objects, req.URL); err == nil {
			err = backup.Mark(objects, view.Cluster, p.agent.Site())
		}
	case view.Formed() && view.Settings.ColdURL != "" && view.Bucket != cluster.BucketUnused:
		err = p.recognizeBucket(view, objects)
	default:
		if err = p.requireFree(view, objects, req.URL); err == nil {
			nonce, err = objstore.Mark(objects, view.Cluster, p.agent.Runtime.Rand())
		}
	}
	return nonce, final(err)
}

// inColdStore reports whether a URL is that of the cluster's cold store, or lies in the cluster's folder there.
func inColdStore(url string, view *cluster.View) bool {
	rest, within := strings.CutPrefix(strings.TrimSuffix(url, "/")+"/", strings.TrimSuffix(view.Settings.ColdURL, "/")+"/")
	return within && (rest == "" || strings.HasPrefix(rest, view.Cluster+"/"))
}

// final turns a refusal that no retry can cure into an rpc.Conflict, which
// callers do not retry.
func final(err error) error {
	switch {
	case errors.Is(err, objstore.ErrBackup) || errors.Is(err, objstore.ErrOwnBucket) || errors.Is(err, backup.ErrOtherSite),
		errors.Is(err, objstore.ErrClaimed) || errors.Is(err, objstore.ErrWrongBucket) || errors.Is(err, bucket.ErrUnconditional):
		return rpc.Errorf(rpc.Conflict, "%v", err)
	case bucket.Refused(err):
		return rpc.Errorf(rpc.Conflict, "every store needs a key that may write, read, list and delete in the bucket: %v", err)
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return rpc.Errorf(rpc.Conflict, "start the stores with the service's authority in AWS_CA_BUNDLE: %v", err)
	}
	return err
}

func (p *process) recognizeBucket(view *cluster.View, objects service) error {
	own, err := objstore.Holds(objects, view.Cluster)
	switch {
	case err != nil:
		return err
	case !own:
		return rpc.Errorf(rpc.Conflict, "that bucket is not this cluster's; copy all the objects of %s into it first", view.Settings.ColdURL)
	case view.BucketNonce != 0:
		if err := objstore.Recognize(objects, view.Cluster, view.BucketNonce); err != nil {
			return err
		}
	}
	return p.prove(objects)
}

// requireFree creates the bucket if need be, and fails if another cluster uses it, the key lacks a right, or the service
// could not keep two clusters from claiming it.
func (p *process) requireFree(view *cluster.View, objects service, url string) error {
	if err := objects.Create(); err != nil {
		return err
	}
	occupant, err := objstore.Occupant(objects, view.Cluster)
	if occupant != "" {
		return rpc.Errorf(rpc.Conflict, "the bucket holds the cluster %s; give another bucket, or add a prefix, as in %s/second",
			occupant, strings.TrimSuffix(url, "/"))
	}
	if err == nil {
		err = p.prove(objects)
	}
	if (bucket.MayBeFull(err) || errors.Is(err, bucket.ErrUnconditional)) && objstore.HoldsBackups(objects, view.Cluster) {
		return nil // A backup makes room, or fails by itself. Only its bucket's claim needs a condition.
	}
	return err
}

func (p *process) prove(objects service) error {
	p.proving.Lock()
	defer p.proving.Unlock()
	return objects.Prove(p.agent.Identity.Name)
}

// watchBucket tries the bucket at intervals, so that a key which has lost a
// permission is found before any data needs it.
func (p *process) watchBucket(ctx context.Context) {
	var due time.Time
	every(ctx, time.Second, func() {
		view := p.agent.View()
		if time.Now().Before(due) || !view.Formed() || view.Settings.ColdURL == "" {
			return
		}
		err := p.tryBucket(view)
		if err == nil {
			due = time.Now().Add(trialPause)
			p.bucketProblem.Store(nil)
			return
		}
		due = time.Now().Add(retrialPause)
		effect := "cannot write, read, list and delete in the bucket, so data will not go cold or expire. Check its key, and the bucket's room"
		if errors.Is(err, bucket.ErrUnconditional) {
			effect = "can overwrite objects that must be written only once, so erased values may return. Check the service, and any gateway before it"
		}
		p.bucketProblem.Store(new(cluster.Problemf("cold_store_failing", "Store %s %s: %v", p.agent.Identity.Name, effect, err)))
	})
}

// tryBucket tries the bucket only if it is the cluster's own. The store reports by itself a bucket
// that is another's or cannot be read.
func (p *process) tryBucket(view *cluster.View) error {
	objects, err := p.openBucket(view.Settings.ColdURL)
	if err != nil {
		return err
	}
	if own, _ := objstore.Holds(objects, view.Cluster); !own {
		return nil
	}
	return p.prove(objects)
}

func (p *process) problems() []cluster.Problem {
	if problem := p.bucketProblem.Load(); problem != nil {
		return []cluster.Problem{*problem}
	}
	return nil
}
