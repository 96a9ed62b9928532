package chain

import "bytes"

// MaxRedirectorSize is the size in bytes of the largest file that can be a redirector.
const MaxRedirectorSize = 16 << 10

// IsRedirector recognizes what Unreal leaves at a moved asset's old path: a small package of class ObjectRedirector.
func IsRedirector(content []byte) bool {
	return len(content) <= MaxRedirectorSize && bytes.Contains(bytes.ToLower(content), []byte("redirector"))
}

// findRedirectedFiles returns the files that the revision of link created, if link is a redirector. A
// rename changes both the name and the bytes, so only the redirector's content tells it from an edit.
func (e *evaluation) findRedirectedFiles(chain *fileChain, link Link) (*linkSet, error) {
	created, err := e.findCreatedFiles(chain, link)
	if err != nil || len(created.links) == 0 {
		return created, err
	}
	isCreated, err := chain.isCreation(link)
	if err != nil || isCreated {
		return &linkSet{}, err
	}
	if isRedirector, err := e.hasRedirectorContent(link); err != nil || !isRedirector {
		return &linkSet{}, err
	}
	return created, nil
}

func (e *evaluation) hasRedirectorContent(link Link) (bool, error) {
	if link.Content.IsZero() {
		return false, nil
	}
	content, err := e.History.ReadSmallContent(link.Content, MaxRedirectorSize)
	return IsRedirector(content), err
}

// isRedirectorAndAsset reports whether the content of redirector is a redirector, and that of asset is not.
func (e *evaluation) isRedirectorAndAsset(redirector, asset Link) (bool, error) {
	if isRedirector, err := e.hasRedirectorContent(redirector); err != nil || !isRedirector {
		return false, err
	}
	isRedirector, err := e.hasRedirectorContent(asset)
	return !isRedirector, err
}

// isCreation reports whether link was appended to a delete or to an absent link 0.
func (c *fileChain) isCreation(link Link) (bool, error) {
	previous, err := c.getLinkBefore(link)
	return previous.Content.IsZero(), err
}

// getLinkBefore is getPreviousLink, except that a void link may follow another void one.
func (c *fileChain) getLinkBefore(link Link) (Link, error) {
	if link.IsVoid {
		return c.getLink(link.Index - 1)
	}
	return c.getPreviousLink(link)
}
