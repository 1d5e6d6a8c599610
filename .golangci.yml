version: "2"
linters:
  default: standard
  enable: [bodyclose, errorlint, funlen, gocritic, misspell, nolintlint, unconvert, unparam, usestdlibvars]
  settings:
    funlen:
      lines: 70
      statements: -1
      ignore-comments: true
    misspell:
      ignore-rules: [mosquitto]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
