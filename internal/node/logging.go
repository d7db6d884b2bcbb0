package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.uber.org/zap/zapcore"
	"gopkg.in/natefinch/lumberjack.v2"
)

// LogSettings holds the flags of the log.
type LogSettings struct {
	LogLevel          slog.Level
	LogFormat         string
	LogOutputs        []string
	EnableLogRotation bool
	LogRotationJSON   string
}

func (s *LogSettings) registerLogFlags(flags *pflag.FlagSet) {
	s.LogFormat, s.LogOutputs = "text", []string{"stderr"}
	flags.Var((*logLevel)(&s.LogLevel), "log-level", "debug, info, warn or error")
	flags.Var((*logFormat)(&s.LogFormat), "log-format", "text or json")
	flags.Var((*nameList)(&s.LogOutputs), "log-outputs", "stderr, stdout or files")
	flags.BoolVar(&s.EnableLogRotation, "enable-log-rotation", false, "rotate the files of --log-outputs")
	flags.StringVar(&s.LogRotationJSON, "log-rotation-config-json", `{"maxsize": 100}`, "maxsize in MB, maxage in days, maxbackups, localtime and compress")
}

// NewLogger returns a logger with the configured level, format and outputs. Its files stay open until the process ends.
func (s *LogSettings) NewLogger() (*slog.Logger, error) {
	var outputs []zapcore.WriteSyncer
	for _, name := range s.LogOutputs {
		output, err := s.openOutput(name)
		if err != nil {
			return nil, fmt.Errorf("--log-outputs: %w", err)
		}
		outputs = append(outputs, zapcore.AddSync(output))
	}
	// Unlike io.MultiWriter, this one continues after an output has failed.
	output, options := zapcore.NewMultiWriteSyncer(outputs...), &slog.HandlerOptions{Level: s.LogLevel}
	if s.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return slog.New(slog.NewTextHandler(output, options)), nil
}

func (s *LogSettings) openOutput(name string) (io.Writer, error) {
	switch {
	case name == "stdout":
		return os.Stdout, nil
	case name == "stderr", name == "default", name == "systemd/journal": // systemd connects stderr to its journal.
		return os.Stderr, nil
	case !s.EnableLogRotation:
		return os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	rotated := &lumberjack.Logger{Filename: name}
	err := json.Unmarshal([]byte(s.LogRotationJSON), rotated)
	if err != nil {
		return nil, fmt.Errorf("--log-rotation-config-json: %w", err)
	}
	_, err = rotated.Write(nil) // The first write opens the file.
	return rotated, err
}

type logLevel slog.Level

func (l *logLevel) Set(value string) error {
	level, isKnown := map[string]slog.Level{
		"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "warning": slog.LevelWarn,
		"error": slog.LevelError, "panic": slog.LevelError, "fatal": slog.LevelError,
	}[strings.ToLower(strings.TrimSpace(value))]
	if !isKnown {
		return errors.New("expected debug, info, warn or error")
	}
	*l = logLevel(level)
	return nil
}

func (l *logLevel) String() string { return strings.ToLower(slog.Level(*l).String()) }
func (*logLevel) Type() string     { return "level" }

type logFormat string

func (f *logFormat) Set(value string) error {
	switch value = strings.ToLower(strings.TrimSpace(value)); value {
	case "json", "text", "console":
		*f = logFormat(value)
		return nil
	}
	return errors.New("expected text or json")
}

func (f *logFormat) String() string { return string(*f) }
func (*logFormat) Type() string     { return "format" }
