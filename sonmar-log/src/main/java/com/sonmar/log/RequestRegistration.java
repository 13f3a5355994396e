package com.sonmar.log;

/**
 * What the first attempt of an idempotent request fixed for all later attempts, before release 0.4.0.
 *
 * @param digest the digest of the request's body
 * @param context small opaque state, such as the cut on which the request is evaluated
 */
public record RequestRegistration(byte[] digest, byte[] context) {}
