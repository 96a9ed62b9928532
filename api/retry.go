package api

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// RetryAfterFormat ends the first line of a message with Refusal.RetryAfterSeconds. Git has no
// fields, so this is also how a program learns the retry time of a push or a fetch.
const RetryAfterFormat = "Retry after %d s."

// ParseRetryAfterSeconds returns the retry time that ends the reason of a refused push, or 0.
func ParseRetryAfterSeconds(reason string) (seconds int) {
	prefix, _, _ := strings.Cut(RetryAfterFormat, "%")
	if index := strings.LastIndex(reason, prefix); index >= 0 {
		_, _ = fmt.Sscanf(reason[index:], RetryAfterFormat, &seconds) // Other text leaves seconds at 0.
	}
	return seconds
}

// GetRetryDelay returns how long the overloaded replica whose refusal err wraps asked to wait, or 0.
func GetRetryDelay(err error) time.Duration {
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Code == CodeUnavailable {
		return time.Duration(max(0, refusal.RetryAfterSeconds)) * time.Second
	}
	return 0
}
