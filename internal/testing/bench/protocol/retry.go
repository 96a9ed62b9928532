package protocol

import (
	"errors"
	"math/rand/v2"
	"time"

	"causal.example/causal/api"
)

const (
	// RetryTimeout is the time from the end of the first attempt after which an undecided request is abandoned.
	RetryTimeout = 90 * time.Second
	// The delay after each round of all offices doubles, so that retries do not overload the driver.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// ErrConnectionLost marks an unknown outcome after which the server may have crashed.
var ErrConnectionLost = errors.New("connection lost")

// Retry calls attempt for office and then for the following of officeCount offices,
// until the server decides. isUncertain reports that an attempt had an unknown outcome.
func Retry(office, officeCount int, attempt func(office int) error) (isUncertain bool, err error) {
	return RetryWithin(RetryTimeout, office, officeCount, attempt)
}

// RetryWithin is Retry with timeout instead of RetryTimeout.
func RetryWithin(timeout time.Duration, office, officeCount int, attempt func(office int) error) (isUncertain bool, err error) {
	var start time.Time
	delay := minRetryDelay
	for attemptCount := 1; ; attemptCount++ {
		if err = attempt(office); attemptCount == 1 {
			start = time.Now()
		}
		code := api.GetCode(err)
		isUncertain = isUncertain || code == api.CodeOutcomeUnknown
		if !IsUndecided(code) || time.Since(start) > timeout {
			return isUncertain, err
		}
		if office = (office + 1) % officeCount; attemptCount%officeCount == 0 {
			time.Sleep(delay/2 + rand.N(delay/2))
			delay = min(2*delay, maxRetryDelay)
		}
	}
}

// IsUndecided reports whether Retry repeats an attempt that ended with code.
func IsUndecided(code api.Code) bool {
	return code == api.CodeOutcomeUnknown || code == api.CodeNoQuorum || code == api.CodeUnavailable
}
