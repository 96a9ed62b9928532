package webui

import "net/http"

// A notice confirms an action on the page that follows it. It travels in a cookie that this page deletes, so that
// neither a reload nor a shared link repeats it.

const (
	noticeCookieName      = "causal-notice"
	noticeLifetimeSeconds = 30
)

var notices = map[string]string{
	"released":      "The lock was released.",
	"released-many": "The locks were released.",
	"released-rest": "Some of the locks had already been released. The others are released now.",
	"retracted":     "The edits were retracted.",
	"revoked":       "The token was revoked.",
	"approved":      "The code is confirmed. Return to your terminal.",
}

// setNotice selects the notice of the browser's next page by its key in notices.
func (v *visit) setNotice(key string) { v.setNoticeCookie(key, noticeLifetimeSeconds) }

// takeNotice returns the text that setNotice has selected, once.
func (v *visit) takeNotice() string {
	cookie, err := v.request.Cookie(noticeCookieName)
	if err != nil {
		return ""
	}
	v.setNoticeCookie("", -1)
	return notices[cookie.Value]
}

func (v *visit) setNoticeCookie(value string, maxAge int) {
	http.SetCookie(v.writer, &http.Cookie{
		Name: noticeCookieName, Value: value, Path: v.page.PathPrefix + Root, MaxAge: maxAge, HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
}
