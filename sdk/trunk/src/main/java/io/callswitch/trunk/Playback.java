package io.callswitch.trunk;

/** A prompt. One of {@code media}, which names audio, and {@code text}, which is to be spoken, is empty. */
public record Playback(String playbackId, String media, String text) {}
