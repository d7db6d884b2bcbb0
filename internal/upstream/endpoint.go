package upstream

import "strings"

// AddDefaultSchemes returns endpoints with https://, or http:// without usesTLS, before each one that has no scheme.
func AddDefaultSchemes(endpoints []string, usesTLS bool) (urls []string) {
	defaultScheme := "http://"
	if usesTLS {
		defaultScheme = "https://"
	}
	for _, endpoint := range endpoints {
		endpoint = strings.TrimSpace(endpoint)
		if !strings.Contains(endpoint, "://") {
			endpoint = defaultScheme + endpoint
		}
		urls = append(urls, endpoint)
	}
	return urls
}
