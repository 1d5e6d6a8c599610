package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/consume"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// consumeRetry is how long a write may fail before the partitions that share it go on apart.
const consumeRetry = time.Second

func newConsumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consume",
		Short: "Store the readings of a Kafka topic",
		Long: "Consume reads the committed records of a topic until it is stopped. It commits an offset only when every line before it\n" +
			"is stored or refused for good, so it may be killed at any time. Several with one --group share the partitions.",
		GroupID: groupData,
		Args:    noArguments,
		Example: "  wattshed consume --brokers kafka1:9092,kafka2:9092 --topic readings --dead-letter readings-refused",
	}
	var config consume.Config
	var access client.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Topic, "topic", "", "the topic to read")
	flags.StringVar(&config.Group, "group", "wattshed", "the consumer group, whose offsets say where to go on")
	flags.StringVar(&config.DeadLetter, "dead-letter", "", "`topic` for the lines that are refused for good (default: log and count them)")
	format := flags.String("format", "line", "what records hold: line, for line protocol, or json")
	flags.StringVar((*string)(&config.Precision), "precision", "", "`unit` of the timestamps: ns, us, ms or s (default ns, or ms for json)")
	flags.BoolVar(&config.AcceptLoss, "accept-loss", false, "go on with the records that are left of a partition whose offset is no longer in the topic")
	flags.IntVar(&config.Parallel, "parallel", 8, "requests in flight, beside as many that are being repeated; at most one for each partition")
	addCompressionFlags(flags, &access)
	metrics := flags.String("metrics", "", "`address` at which to serve /metrics, such as 127.0.0.1:9308")
	brokers, conn, logFormat := addBrokerFlags(cmd), addConnectionFlags(cmd), addLogFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("topic"))

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := completeConsumer(&config, *format); err != nil {
			return usageError{err}
		}
		if config.Brokers, err = brokers.options(); err != nil {
			return usageError{err}
		}
		handler, err := logFormat()
		if err != nil {
			return err
		}
		config.Log = slog.New(handler(cmd.ErrOrStderr()))
		access.RetryFor = consumeRetry
		if config.API, err = conn.open(access); err != nil {
			return err
		}
		defer config.API.Close()
		registry := prometheus.NewRegistry()
		config.Metrics = registry
		if *metrics != "" {
			listener, err := net.Listen("tcp", *metrics)
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 10 * time.Second}
			defer server.Close()
			go func() { _ = server.Serve(listener) }() // It ends only when it is closed.
		}
		return consume.Run(cmd.Context(), config)
	}
	return cmd
}

func completeConsumer(config *consume.Config, format string) error {
	config.JSON = format == "json"
	if config.JSON {
		config.Precision = cmp.Or(config.Precision, client.Milliseconds)
	}
	config.Precision = cmp.Or(config.Precision, client.Nanoseconds)
	switch {
	case format != "line" && format != "json":
		return fmt.Errorf("--format %q is neither line nor json", format)
	case config.Precision.Unit() == 0:
		return fmt.Errorf("--precision %q is not one of ns, us, ms and s", config.Precision)
	case config.Parallel < 1:
		return errors.New("--parallel must be at least 1")
	case config.Topic == "" || config.Group == "":
		return errors.New("--topic and --group cannot be empty")
	case config.DeadLetter == config.Topic:
		return errors.New("--dead-letter must be another topic, or refused lines would be read again for ever")
	}
	return nil
}

// brokerFlags say how to reach Kafka.
type brokerFlags struct {
	addresses                 []string
	secure                    bool
	caFile, certFile, keyFile string
	mechanism, user, password string
}

func addBrokerFlags(cmd *cobra.Command) *brokerFlags {
	b, flags := new(brokerFlags), cmd.Flags()
	flags.StringSliceVar(&b.addresses, "brokers", nil, "`HOST:PORT` of one or more brokers")
	flags.BoolVar(&b.secure, "kafka-tls", false, "reach the brokers over TLS, as --kafka-ca and --kafka-cert also do")
	flags.StringVar(&b.caFile, "kafka-ca", "", "PEM `file` of an authority to trust for the brokers")
	flags.StringVar(&b.certFile, "kafka-cert", "", "PEM `file` of this consumer's certificate")
	flags.StringVar(&b.keyFile, "kafka-key", "", "PEM `file` of that certificate's key")
	flags.StringVar(&b.mechanism, "sasl", "", "`mechanism`: plain, scram-sha-256 or scram-sha-512")
	flags.StringVar(&b.user, "sasl-user", "", "the user for --sasl")
	flags.StringVar(&b.password, "sasl-password", "", "its password; WATTSHED_SASL_PASSWORD keeps it out of the process list")
	cobra.CheckErr(cmd.MarkFlagRequired("brokers"))
	cmd.MarkFlagsRequiredTogether("kafka-cert", "kafka-key")
	cmd.MarkFlagsRequiredTogether("sasl", "sasl-user", "sasl-password")
	return b
}

func (b *brokerFlags) options() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(b.addresses...), kgo.ClientID("wattshed")}
	if b.secure || b.caFile != "" || b.certFile != "" {
		config, err := b.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	if b.mechanism == "" {
		return options, nil
	}
	secret := scram.Auth{User: b.user, Pass: b.password}
	mechanism := map[string]sasl.Mechanism{
		"plain":         plain.Auth{User: b.user, Pass: b.password}.AsMechanism(),
		"scram-sha-256": secret.AsSha256Mechanism(),
		"scram-sha-512": secret.AsSha512Mechanism(),
	}[strings.ToLower(b.mechanism)]
	if mechanism == nil {
		return nil, fmt.Errorf("--sasl %q is not one of plain, scram-sha-256 and scram-sha-512", b.mechanism)
	}
	return append(options, kgo.SASL(mechanism)), nil
}

func (b *brokerFlags) tlsConfig() (*tls.Config, error) {
	roots, err := auth.TrustedRoots(b.caFile)
	if err != nil || b.certFile == "" {
		return &tls.Config{RootCAs: roots}, err
	}
	own, err := tls.LoadX509KeyPair(b.certFile, b.keyFile)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}, err
}
